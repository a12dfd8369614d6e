"""The manual's promises that need no storm, or one fault at a chosen moment."""
import random
import signal
import time

from client import wait_until
from office import Office
from samples import Tree, echoed, expect, fetch, joined, lines, table, tiny_files, write


def copy_job(office: Office, output: str, *options: object) -> list[bytes]:
    office.must("stream", "--mapper", "cat", "--combine-files", "--reducers", 2, "--output", output, *options)
    return echoed(office, output)


def stored_bytes(office: Office) -> int:
    try:
        return sum(path.stat().st_size for peer in office.peers for path in office.objects(peer))
    except FileNotFoundError:
        return stored_bytes(office)


def shared_objects(office: Office, draw: random.Random) -> None:
    promise = "tiny files outlive their neighbours"
    tree, before = tiny_files(draw, 900, "t"), stored_bytes(office)
    office.must("put", write(office.folder / "local" / "tiny", tree), "/tiny")
    expect(office, promise, "/tiny", tree)
    office.check("cat gives files in name order", office.must("cat", "/tiny").out == joined(tree), "/tiny")
    office.check(promise, copy_job(office, "/copy1", "--input", "/tiny") == lines(tree), "a job over all")
    moved, purged, restored = draw.sample([name for name in tree if name < "d1" and len(tree[name]) == 700], 3)
    office.must("mv", f"/tiny/{moved}", "/kept/one")
    kept = {"one": tree.pop(moved)}
    office.must("rm", "--purge", f"/tiny/{purged}")
    del tree[purged]
    office.must("rm", f"/tiny/{restored}")
    office.must("rm", "-r", "--purge", "/tiny/d1")
    tree = {name: text for name, text in tree.items() if not name.startswith("d1")}
    time.sleep(12)  # Past the time in which a group that has lost members is formed again.
    office.must("trash", "restore", f"/tiny/{restored}")
    expect(office, promise, "/tiny", tree)
    job = office.must("stream", "--mapper", "sh -c 'sleep 6; cat'", "--combine-files", "--reducers", 0, "--maps", 2,
                      "--input", "/tiny", "--output", "/copy2", "--detach").out.decode().strip()
    office.check("a running job reserves its output", office.call("mv", "/kept", "/copy2").status == 1, "mv")
    office.must("rm", "-r", "--purge", "/tiny")
    office.must("job", "wait", job)
    office.check("2: input is frozen at submit", echoed(office, "/copy2") == lines(tree), "/copy2")
    time.sleep(5)
    expect(office, promise, "/kept", kept)
    for name in ("/kept", "/copy1", "/copy2"):
        office.must("rm", "-r", "--purge", name)
    freed = wait_until(60, lambda: stored_bytes(office) < before + 10_000)
    office.check("purged data is freed", freed, (before, stored_bytes(office)))


def patterns(office: Office, draw: random.Random) -> None:
    names = ["a1.csv", "a2.csv", "b1.csv", "b1.gz", "_x.csv", ".y.csv", "a[1].csv", "é1.csv", "😀1.csv", "a+.txt",
             "d/a3.csv"]
    office.must("put", write(office.folder / "local" / "p", {name: f"{name}\n".encode() for name in names}), "/p")
    for pattern, matches in {"?1.csv": "a1.csv b1.csv é1.csv 😀1.csv", "[^a]1.{csv,gz}": "b1.csv b1.gz é1.csv 😀1.csv",
                             "a[1].csv": "a[1].csv", "[a-b][2-9]*": "a2.csv", "*/*.csv": "d/a3.csv", "a+.*": "a+.txt",
                             "{a1,a?}.csv": "a1.csv a2.csv", "?x.csv": "", "z*": "", "[": "", "{a,{b}}": ""}.items():
        answer = office.call("cat", f"/p/{pattern}")
        office.check("patterns", answer.out.decode().split() == matches.split()
                     and (answer.status == 0) == bool(matches), (pattern, answer))
    seen = copy_job(office, "/p1", "--input", "/p/*")
    office.check("patterns", seen == sorted(name.encode() for name in names if name[0] not in "_."), seen)
    seen = copy_job(office, "/p2", "--input", "/p/a?.csv", "--input", "/p/?1.csv", "--input", "/p/a1.csv")
    office.check("2: a file that is named twice is read once", len(seen) == len(set(seen)) == 5, seen)


def failed_jobs(office: Office, draw: random.Random) -> None:
    tree = {"numbers": b"".join(b"%d\n" % number for number in range(50000))}
    local = write(office.folder / "local" / "n", tree)
    office.must("put", local, "/n")
    office.check("a name that exists is refused", office.call("put", local, "/n").status == 1, "/n")
    job = ("stream", "--input", "/n", "--output", "/old", "--replace", "--mapper")
    office.must(*job, "cat")
    _, old = fetch(office, "/old")
    office.check("the first output is whole", len(joined(old).splitlines()) == 50000, "/old")
    for script in ("head -5", "sh -c 'cat; exit 3'"):
        office.check("a broken script fails its job", office.call(*job, script).status == 1, script)
    first, second = (office.must(*job, "sleep 100", "--token", "once", "--detach").out for _ in range(2))
    office.check("a token joins its job", first == second, (first, second))
    office.must("job", "cancel", first.decode().strip())
    expect(office, "3: a failed or cancelled job leaves the name as it was", "/old", old)


def resume(office: Office, draw: random.Random) -> None:
    tiny: Tree = {f"d{number % 7}/{number}": draw.randbytes(draw.randrange(30000)) for number in range(5000)}
    mixed = {**tiny_files(draw, 500, "r"), "d1/big": draw.randbytes(60_000_000), "a.csv": table(draw, 50000)}
    for name, tree, changed in (("/tiny", tiny, False), ("/mixed", mixed, False), ("/changed", tiny, True)):
        local = write(office.folder / "local" / "resume", tree)
        wait_until(60, lambda: office.status()["repair_backlog"] == 0)
        before = stored_bytes(office)
        put = office.launch("put", local, name, "--chunk-size", "500KB")
        while put.poll() is None and stored_bytes(office) < before + 90_000_000:
            time.sleep(0.02)
        put.kill()
        put.communicate()
        if office.call("ls", name).status == 0:
            office.note("the put ended before its kill")
        else:
            if changed:
                tree["d0/7"] = draw.randbytes(len(tree["d0/7"]))
                (local / "d0/7").write_bytes(tree["d0/7"])
            print(name, office.must("put", local, name, "--chunk-size", "500KB", "--resume").error.strip(), flush=True)
        expect(office, "1: a resumed put reads back identical", name, tree)
        office.must("rm", "-r", "--purge", name)
        wait_until(30, lambda: stored_bytes(office) < before + 5_000_000)


def too_few_peers(office: Office, draw: random.Random) -> None:
    """Needs a cluster of three, where two peers are still a quorum."""
    office.send(2, signal.SIGKILL)
    answer = office.call("put", write(office.folder / "local" / "few", {"a": b"a"}), "/few")
    office.check("1: a put without three copies is refused", answer.status == 1, answer)
    office.check("1: a refused put leaves no name", office.call("ls", "/few").status == 1, "/few")
    office.start([2])
    wait_until(90, office.all_present)
