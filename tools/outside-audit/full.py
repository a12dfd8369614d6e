"""Puts fill the disks until copies and parity are given up, beside an incremental job. Then two disks are lost."""
import os
import random
from concurrent.futures import ThreadPoolExecutor

from analyst import Analyst
from client import wait_until
from days import build_jobs
from faults import Weather, await_recovery
from office import Office, system
from samples import Tree, expect, write

ROOM = 70 * 10**6
PROMISE = "1: an acknowledged put reads back identical, after full disks"


def fill(office: Office, draw: random.Random, kept: dict[str, Tree]) -> None:
    """Until five puts have been refused. They get smaller, to use the last of the room."""
    refusals = 0
    while refusals < 5:
        name, tree = f"/full/{draw.getrandbits(40):x}", {"noise": draw.randbytes(24 * 10**6 >> refusals)}
        answer = office.call("put", write(office.folder / "local" / "noise", tree), name, "--chunk-size", "1MB",
                             "--timeout", "150s")
        if answer.status:
            refusals += 1
            office.check("1: a refused put leaves no name", office.call("ls", name).status == 1, answer)
        else:
            kept[name] = tree


def run(office: Office, draw: random.Random) -> None:
    for peer in office.peers:
        disk = os.statvfs(office.disk(peer))
        system("fallocate", "-l", disk.f_bavail * disk.f_frsize - ROOM, office.disk(peer) / "ballast")
    user = Analyst(office, "hal", "java", build_jobs(office.folder / "local" / "full"), random.Random(draw.random()))
    office.check("a sound request succeeds",
                 user.set_rate(1) and user.put(user.new_name(), "gz") and user.plain_night(), user.top)
    weather, kept = Weather(office, random.Random(draw.random())), dict[str, Tree]()
    with ThreadPoolExecutor() as pool:
        filling = pool.submit(fill, office, draw, kept)

        def nights() -> None:
            while not filling.done():
                user.change()
                user.plain_night()
        working = pool.submit(nights)
        while not filling.done():
            weather.churn(10, 2)
            wait_until(8, filling.done)
        filling.result()
        office.note("puts that filled the disks", f"{len(kept)}; {office.call('fsck', '--quick', '--json').out!r}")
        victims = draw.sample(office.peers, 2)
        office.note("fault blackout and empty disk", victims)
        weather.take_away("blackout and empty disk", office.peers, victims, 0)
        await_recovery(office)
        for name, tree in kept.items():
            expect(office, PROMISE, name, tree)
        for name in sorted(kept)[::2]:
            office.must("rm", "-r", "--purge", name)
            del kept[name]
        for peer in office.peers:
            (office.disk(peer) / "ballast").unlink(missing_ok=True)
        working.result()
    office.check("a sound request succeeds", user.plain_night(), user.top)
    office.check("1: protection is restored", wait_until(120, office.protected), "not after 120 s")
    office.must("fsck")
