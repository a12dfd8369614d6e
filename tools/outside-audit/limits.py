"""Incremental jobs, pre-emption and the gateway at their limits, with a change of leader between the nights."""
import random

from analyst import Analyst
from client import wait_until
from days import FORMATS, build_jobs
from faults import Weather
from gateway import Gateway, Refusal
from nights import SLOW_MAPPER
from office import Office
from samples import Tree, echoed, expect, fetch, lines, write


def two_nights(office: Office, user: Analyst, draw: random.Random, *options: object) -> None:
    office.check("a sound request succeeds", user.plain_night(*options), user.top)
    Weather(office, draw).absence(int(office.status()["leader"]), "crash", 0)
    reused = office.counts["jobs that reused runs"]
    office.check("a sound request succeeds", user.put(user.new_name(), "csv") and user.plain_night(), user.top)
    office.check("the next night reuses runs", office.counts["jobs that reused runs"] > reused, user.top)


def odd_names(office: Office, gateway: Gateway, draw: random.Random) -> None:
    names = ["é" * 127 + "x", "a b+c%20&<d>", "*", "[a-c]", "{a,b}", "a?", "ab", "a", "*x/y", "ax/y", "\\", "a.b/c"]
    tree: Tree = {name: draw.randbytes(draw.choice([1, 65536, 65537, 300_000])) for name in names} | {"e": b""}
    office.must("put", write(office.folder / "local" / "odd", tree), "/odd", "--chunk-size", "100KB")
    expect(office, "1: an acknowledged put reads back identical", "/odd", tree)
    office.check("the gateway gives what was put", gateway.folder("/odd", draw) == tree, "/odd")


def swapped_folders(office: Office, gateway: Gateway) -> None:
    """Folders of one put have one date."""
    tree = {f"{version}/{name}": version.encode() for version in ("old", "new") for name in "ab"}
    office.must("put", write(office.folder / "local" / "versions", tree), "/versions")
    office.must("mv", "/versions/old", "/current")
    first = gateway.get("/deskfarm/current/a")
    office.must("rm", "-r", "/current")
    office.must("mv", "/versions/new", "/current")
    try:
        second = gateway.get("/deskfarm/current/b")
    except Refusal as refusal:
        second = b"%d" % refusal.args[0]
    office.check("3: a bucket never shows two versions of a folder", second == b"412", (first, second))


def pre_empted(office: Office, user: Analyst) -> None:
    """Random maps wait at a gate in every slot, so the user's job can only run in their place."""
    slots, local = 2 * len(office.peers), office.folder / "local" / "gated"
    tree = {f"n{part}": b"".join(b"%d.%d\n" % (part, row) for row in range(20_000)) for part in range(slots)}
    office.must("put", write(local / "in", tree), "/gated/in")
    write(local / "code", {"slow.sh": SLOW_MAPPER, "gate": b""})
    job = office.must("stream", "--files", local / "code" / "slow.sh", "--mapper", f"slow.sh {local}/code/gate",
                      "--maps", slots, "--reducer", "cut -f2", "--input", "/gated/in", "--output", "/gated/out",
                      "--detach")
    status = ("job", "status", int(job.out), "--json")
    office.check("a job fills the office",
                 wait_until(60, lambda: office.must(*status).json()["running_attempts"] >= slots), job)
    office.check("a job takes its share from another", user.plain_night("--full"), user.top)
    (local / "code" / "gate").unlink()
    report = office.must("job", "wait", int(job.out), "--json").json()
    office.check("2: each record is in the output once, though its job was pre-empted",
                 echoed(office, "/gated/out") == lines(tree) and not report["failed_attempts"], report)


def run(office: Office, draw: random.Random) -> None:
    code = build_jobs(office.folder / "local" / "limits")
    with Gateway(office) as gateway:
        odd_names(office, gateway, draw)
        swapped_folders(office, gateway)
        for name, kind in (("eve", "java"), ("fay", "script"), ("gus", "risk")):
            user = Analyst(office, name, kind, code, draw)
            user.state = user.top + f"/{'s' * 255}" * 15 + "/s" * 47 + "/" + "s" * 157
            user.set_rate(3)
            for form in sorted(set(FORMATS)):
                user.put(user.new_name(), form)
            if kind == "java":
                user.put(user.new_name(), "tiny", 20_000)
            user.reducers = 10_000 if kind == "risk" else 2
            two_nights(office, user, draw, "--maps", 300)
            if kind == "script":
                pre_empted(office, user)
        office.check("the gateway gives what get does",
                     gateway.folder("/fay/in", draw) == fetch(office, "/fay/in")[1], "/fay/in")
    office.must("fsck")
