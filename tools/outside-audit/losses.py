"""Faults that are aimed at one thing: an object's holders, a copy's bytes, or the disk that a get wrote to."""
import random
import re
import signal
import time

import risk
from client import wait_until
from copies import holders, sections
from faults import await_recovery, await_repair, cut_power, empty_disk
from office import Office
from samples import echoed, expect, fetch, lines, read, table, tiny_files, write
from storm import MAPPER, REDUCER


def parity(office: Office, draw: random.Random) -> None:
    """Needs nine peers or more."""
    promise = "parity stands in for every holder of a chunk"
    tree = tiny_files(draw, 600, "p")
    tree["big"] = b"".join(b"%d.%d\n" % (number, draw.getrandbits(60)) for number in range(400_000))
    earlier = holders(office).keys()
    office.must("put", write(office.folder / "local" / "parity", tree), "/parity", "--chunk-size", "300KB")
    chunks = sorted(holders(office).keys() - earlier)
    for round_number, wipe in enumerate((False, True, True, False)):
        if round_number == 2:
            office.must("rm", "-r", "--purge", "/parity/d1")
            tree = {name: text for name, text in tree.items() if not name.startswith("d1")}
            time.sleep(12)
        office.check("1: protection is restored", wait_until(120, office.protected), "not after 120 s")
        seats, held = {int(seat) for seat in office.status()["seats"]}, holders(office)
        choices = [held[name] for name in chunks if name in held and 2 * len(held[name] & seats) < len(seats)
                   and len(held[name]) <= 4 and sections(office.copy(min(held[name]), name)) == 2]
        if not choices:
            office.note("no chunk's holders could go without the quorum")
            continue
        victims = sorted(draw.choice(choices))
        office.note("fault all holders " + ("wiped" if wipe else "away"), victims)
        for peer in victims:
            office.send(peer, signal.SIGKILL)
        if round_number:
            expect(office, promise, "/parity", tree)
        office.must("stream", "--mapper", "cat", "--combine-files", "--reducers", 0, "--input", "/parity",
                    "--output", "/rebuilt", "--replace")
        office.check(promise, echoed(office, "/rebuilt") == lines(tree), "a job's output")
        for peer in victims if wipe else []:
            empty_disk(office, peer)
        office.start(victims)
        if await_recovery(office) and await_repair(office):
            few = {name: peers for name, peers in holders(office).items() if name in chunks and len(peers) < 3
                   and sections(office.copy(min(peers), name)) == 2}
            office.check("1: repair leaves three copies on the disks", not few, few)
    expect(office, promise, "/parity", tree)
    office.must("fsck")


def syncs(office: Office, draw: random.Random) -> None:
    for number in range(3):
        tree = {**tiny_files(draw, 50, "s"), "noise": draw.randbytes(3_000_000)}
        office.must("put", write(office.folder / "local" / "synced", tree), f"/synced{number}")
        office.note("fault blackout", "straight after a put")
        cut_power(office, office.peers)
        office.start(office.peers)
        await_recovery(office)
        got, control = office.disk(0) / f"got{number}", office.disk(0) / f"control{number}"
        office.must("get", f"/synced{number}", got)
        write(control, tree)
        office.note("fault power", "straight after a get")
        cut_power(office, [0])
        office.check("the audit's power cut drops unsynced writes", read(control) != tree, control)
        office.check("1: a put, and then a get, outlast a power cut", read(got) == tree, f"{len(read(got))} files")
        office.start([0])
        await_recovery(office)


def reruns(office: Office, draw: random.Random) -> None:
    """Two holders of a random map's output go, or all three, when some reducers have already finished."""
    numbers = {"numbers": b"".join(b"%d\n" % number for number in range(200_000))}
    office.must("put", write(office.folder / "local" / "numbers", numbers), "/numbers", "--chunk-size", "50KB")
    code = write(office.folder / "local" / "code", {"map.py": MAPPER.encode(), "reduce.py": REDUCER.encode()})
    for gone in (2, 3, 2, 3):
        wait_until(120, office.protected)
        seats, earlier = {int(seat) for seat in office.status()["seats"]}, holders(office)
        job = office.must("stream", "--files", f"{code}/map.py,{code}/reduce.py", "--mapper", "map.py", "--reducer",
                          "reduce.py 0", "--cmdenv", "pace=1.2", "--maps", 24, "--reducers", 16, "--input", "/numbers",
                          "--output", "/shuffled", "--replace", "--detach").out.decode().strip()
        wait_until(120, lambda: office.call("job", "status", job, "--json").json()["reducers_done"] > 1)
        outputs = [peers for name, peers in sorted(holders(office).items()) if name not in earlier and len(peers) == 3
                   and sections(office.copy(min(peers), name)) > 2 and 2 * len(peers & seats) < len(seats)]
        victims = draw.sample(sorted(draw.choice(outputs)), gone)
        office.note(f"fault {gone} holders of a map's output killed", victims)
        for peer in victims:
            office.send(peer, signal.SIGKILL)
        report = office.must("job", "wait", job, "--json").json()
        office.counts.update({"finished maps run again": report["finished_maps_rerun"],
                              "finished reduces run again": report["finished_reduces_rerun"]})
        office.check("4: one holder is enough", gone == 3 or not report["finished_maps_rerun"], report)
        office.start(victims)
        await_recovery(office)
        records = sorted(line.split()[0] for line in lines(fetch(office, "/shuffled")[1]))
        office.check("2: each record is in the output once", records == lines(numbers), f"job {job}: {len(records)}")


def damage(office: Office, draw: random.Random) -> None:
    """All but one copy of each chunk has a bit flipped, or is cut short."""
    tree, earlier = {**tiny_files(draw, 200, "d"), "table.csv": table(draw, 60000)}, holders(office)
    office.must("put", write(office.folder / "local" / "damage", tree), "/damage", "--chunk-size", "700KB")
    chunks = holders(office).keys() - earlier.keys()
    wait_until(120, office.protected)
    held = holders(office)
    for name in sorted(chunks):
        for peer in draw.sample(sorted(held[name]), len(held[name]) - 1):
            content = bytearray(office.copy(peer, name).read_bytes())
            content[draw.randrange(len(content))] ^= 1
            office.copy(peer, name).write_bytes(content[:draw.choice([len(content), len(content) // 2])])
            office.note("fault damaged copy", f"{name} on {peer}")
    expect(office, "1: damage is never served", "/damage", tree)
    office.check("1: damaged copies are replaced", wait_until(120, lambda: office.call("fsck").status == 0)
                 and wait_until(120, office.protected), "not after 120 s")
    expect(office, "1: damage is never served", "/damage", tree)


def minority(office: Office, draw: random.Random) -> None:
    """As many seats as may go are killed together with a standby. The others must carry on."""
    for _ in range(12):
        wait_until(60, lambda: len(office.status().get("standbys", [])) >= (2 if len(office.peers) > 6 else 1))
        status = office.status()
        followers = [int(seat) for seat in status["seats"] if seat != status["leader"]]
        victims = [*draw.sample(followers, len(followers) // 2), int(draw.choice(status["standbys"]))]
        office.note("fault a minority of seats and a standby killed", f"{victims} of {status['seats']}")
        for peer in victims:
            office.send(peer, signal.SIGKILL)
        time.sleep(3)
        office.check("a majority of the seats is enough", office.call("ls", "/", "--timeout", "10s").status == 0,
                     f"killed {victims}; {office.call('status').out.decode()}")
        office.start(victims)
        await_recovery(office)


def floor(office: Office, draw: random.Random) -> None:
    """The floor with fewer seats loses its power, once a put and a job's output are protected."""
    claims = office.folder / "local" / "claims"
    office.must("gen", "claims", claims, "--size", "80MB", "--seed", draw.randrange(10**6))
    office.must("put", claims, "/floor/claims", "--chunk-size", "1MB")
    job = ("run", "risk", "--input", "/floor/claims", "--reducers", 30, "--output")
    office.must(*job, "/floor/before")
    office.check("1: protection is restored", wait_until(120, office.protected), "not after 120 s")
    lopsided = {name: peers for name, peers in holders(office).items() if len(set(map(office.floor, peers))) < 2
                and sections(office.copy(min(peers), name)) == 2}
    office.check("a protected chunk has a copy on each floor", not lopsided, lopsided)
    dark = min((0, 1), key=[office.floor(int(seat)) for seat in office.status()["seats"]].count)
    victims = [peer for peer in office.peers if office.floor(peer) == dark]
    office.note("fault a floor loses its power", victims)
    cut_power(office, victims)
    expect(office, "one floor is enough", "/floor/claims", read(claims))
    office.must(*job, "/floor/after")
    answer = risk.answer(claims)
    for name in ("/floor/before", "/floor/after"):
        office.check("one floor is enough", lines(fetch(office, name)[1]) == answer, name)
    office.start(victims)
    await_recovery(office)


def stall(office: Office, draw: random.Random) -> None:
    """Every holder of a one-chunk put, which has no parity, is away. Needs twelve peers or more."""
    tree = {"rare": b"".join(b"%d\n" % draw.getrandbits(60) for _ in range(9000))}
    local = write(office.folder / "local" / "stall", tree)
    for number in range(50):
        earlier, remote = holders(office).keys(), f"/stall{number}"
        office.must("put", local, remote)
        (chunk,) = [name for name in holders(office) if name not in earlier]
        office.check("1: protection is restored", wait_until(120, office.protected), "not after 120 s")
        victims, seats = holders(office)[chunk], {int(seat) for seat in office.status()["seats"]}
        if 2 * len(victims & seats) < len(seats):
            break
    office.check("a put of one chunk gets five copies", len(victims) >= 5, victims)
    office.note("fault all holders away", victims)
    cut_power(office, sorted(victims))

    def explains(message: str) -> bool:
        return f"{remote}/rare" in message and bool(victims & set(map(int, re.findall(r"\b[0-9]+\b", message))))
    answer, _ = fetch(office, remote)
    office.check("1: a read that fails names the file and its PCs", answer.status == 1 and explains(answer.error),
                 answer)
    office.check("fsck reports what is out of reach", office.call("fsck", remote, "--quick").status == 1, remote)
    job = office.must("stream", "--mapper", "cat", "--input", remote, "--output", "/waited",
                      "--detach").out.decode().strip()
    time.sleep(15)
    report = office.must("job", "status", job, "--json").json()
    office.check("5: a job waits, and names the file and its PCs",
                 report["state"] == "running" and explains(str(report["stall"])), report)
    office.check("3: no output before the commit", office.call("ls", "/waited").status == 1, "/waited")
    office.start([victims.pop()])
    office.must("job", "wait", job)
    office.check("5: it carries on when one holder returns", echoed(office, "/waited") == lines(tree), "/waited")
    office.start(sorted(victims))
    await_recovery(office)
