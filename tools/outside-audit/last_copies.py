"""Promise 4 to the letter. A job is held still, and 30% of the peers are picked by the map outputs that they hold.

The mappers keep their own diary, so the job's report is not taken on trust.
"""
import random
import signal
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from client import wait_until
from copies import holders, sections
from faults import await_recovery
from office import Office
from samples import fetch, lines, write

# Once the given number of mappers has started, the others wait at the gate, as every reducer does.
MAPPER = r"""import os, sys, time
folder, free, seconds = sys.argv[1:]
def say(event):
    with open(folder + "/diary", "a") as diary:
        diary.write(f"{event} {os.environ['mapreduce_task_partition']} {os.getcwd()}\n")
say("start")
if open(folder + "/diary").read().count("start ") > int(free):
    while not os.path.exists(folder + "/gate"): time.sleep(0.3)
time.sleep(int(seconds))
for line in sys.stdin: print(os.urandom(2).hex(), line, sep="\t", end="")
say("end")
"""
REDUCER = r"""import os, sys, time
while not os.path.exists(sys.argv[1] + "/gate"): time.sleep(0.3)
for line in sys.stdin: print(line.split()[1])
"""
SIGNALS = {"crash": signal.SIGKILL, "leave": signal.SIGTERM, "sleep": signal.SIGSTOP}
# A nap outlasts a large office's patience with a silent peer, but not the grace period of a slow map.
NAP_SECONDS, SLOW_MAP_SECONDS = 9, 20


@dataclass
class Case:
    name: str
    in_mid_map: bool = False
    with_leader: bool = False
    stranded: int = 0
    nap: bool = False


CASES = [Case("a copy of each stays"),
         Case("a copy of each stays, in mid-map", in_mid_map=True),
         Case("a copy of each stays, and the leader goes", with_leader=True),
         Case("a copy of each stays, in mid-map, and the leader goes", in_mid_map=True, with_leader=True),
         Case("all copies of some nap", stranded=2, nap=True),
         Case("all copies of some go", stranded=2),
         Case("all copies of some go, in mid-map, and the leader too", in_mid_map=True, with_leader=True, stranded=2)]


def diary(folder: Path, event: str) -> list[tuple[int, int]]:
    """The first split of each mapper that has noted the event, and its peer."""
    entries = [line.split() for line in (folder / "diary").read_text().splitlines()]
    return [(int(split), int(place.split("/peers/")[1].split("/")[0])) for said, split, place in entries
            if said == event]


def pick(office: Office, draw: random.Random, case: Case, outputs: list[set[int]], status: Any) -> set[int]:
    """Strands no more outputs than the case asks for, and leaves as many others as it can with one copy."""
    seats, leader = {int(seat) for seat in status["seats"]}, int(status["leader"])
    victims = {leader} if case.with_leader else set()
    for peers in draw.sample(outputs, len(outputs)):
        for count in (len(peers), len(peers) - 1):
            more = victims | set(draw.sample(sorted(peers), count))
            if (sum(each <= more for each in outputs) <= case.stranded and 2 * len(more & seats) < len(seats)
                    and len(more) <= round(0.3 * len(office.peers)) and (case.with_leader or leader not in more)):
                victims = more
                break
    return victims


def go(office: Office, ways: dict[int, str]) -> None:
    for peer, way in ways.items():
        if way == "unplug":
            office.plug(peer, False)
        else:
            office.send(peer, SIGNALS[way])


def come_back(office: Office, ways: dict[int, str]) -> None:
    for peer in ways:
        office.plug(peer, True)
        office.send(peer, signal.SIGCONT)
    office.start(list(ways))
    await_recovery(office)


def play(office: Office, draw: random.Random, case: Case, records: list[bytes]) -> None:
    office.check("1: protection is restored", wait_until(120, office.protected), "not after 120 s")
    folder = write(office.folder / "local" / "held",
                   {"map.py": MAPPER.encode(), "reduce.py": REDUCER.encode(), "diary": b""})
    size, earlier, leader = len(office.peers), holders(office), office.status()["leader"]
    mapper = f"map.py {folder} {size if case.in_mid_map else 10**6} {SLOW_MAP_SECONDS if case.nap else 1}"
    job = office.must("stream", "--files", f"{folder}/map.py,{folder}/reduce.py", "--mapper", mapper,
                      "--reducer", f"reduce.py {folder}", "--maps", 2 * size, "--reducers", size, "--input", "/held",
                      "--output", "/released", "--replace", "--detach").out.decode().strip()

    def at_rest() -> bool:
        ended = diary(folder, "end")
        time.sleep(3)
        report = office.call("job", "status", job, "--json").json()
        return (0 < report["maps"] == len(dict(ended)) and ended == diary(folder, "end")
                and bool(case.in_mid_map or report["maps_done_seconds"]))
    office.check("the job comes to rest at its gate", wait_until(180, at_rest), case.name)
    finished, started = dict(diary(folder, "end")), diary(folder, "start")
    if size >= 64 and leader == office.status()["leader"]:
        office.check("a large office's leader runs no tasks", int(leader) not in {peer for _, peer in started}, leader)
    copies = [peers for name, peers in sorted(holders(office).items())
              if name not in earlier and sections(office.copy(min(peers), name)) == size]
    outputs = [peers for peers in copies if len(peers) >= 3]
    office.check("4: a finished map has three copies on the disks", len(outputs) >= len(finished), copies)
    status = office.status()
    victims = max((pick(office, draw, case, outputs, status) for _ in range(20)),
                  key=lambda gone: sum(peers <= gone for peers in outputs))
    stranded = [peers for peers in outputs if peers <= victims]
    ways = {peer: draw.choice(["sleep", "unplug"] if case.nap else [*SIGNALS, "unplug"]) for peer in sorted(victims)}
    office.note(f"fault {case.name}", f"job {job}: {ways}; stranded {stranded}; outputs {outputs}")
    go(office, ways)
    if case.nap:
        time.sleep(NAP_SECONDS)
        come_back(office, ways)
    (folder / "gate").touch()
    report = office.must("job", "wait", job, "--json").json()
    again = {split for split, _ in diary(folder, "start")[len(started):] if split in finished}
    reruns, last = report["finished_maps_rerun"], sum(len(peers - victims) == 1 for peers in outputs)
    outcome = (f"{case.name}: job {job}, {len(victims)} peers went; of {len(finished)} finished maps, {last} had one "
               f"copy left and {len(stranded)} none; {len(again)} ran again, and the report says {reruns}")
    print(outcome, flush=True)
    office.check("4: a map runs again only if no copy was in reach for its grace period",
                 max(reruns, len(again)) <= (0 if case.nap else len(stranded)), outcome)
    office.check("4: the report counts each rerun", reruns >= len(again), outcome)
    got = sorted(line.strip() for line in lines(fetch(office, "/released")[1]))
    office.check("2: each record is in the output once", got == records, f"job {job}: {len(got)}")
    if not case.nap:
        come_back(office, ways)


def run(office: Office, draw: random.Random) -> None:
    """Needs twelve peers or more, and a narrow --trunk, so that the job has one band."""
    numbers = {"numbers": b"".join(b"%d\n" % number for number in range(400_000))}
    office.must("put", write(office.folder / "local" / "numbers", numbers), "/held",
                "--chunk-size", len(numbers["numbers"]) // (2 * len(office.peers)))
    for case in CASES:
        play(office, draw, case, lines(numbers))
