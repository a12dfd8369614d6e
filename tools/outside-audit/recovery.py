"""Every seat's and standby's log is destroyed in a blackout, while clients write. Needs fourteen peers or more."""
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from client import Outage, wait_until
from faults import Weather, await_recovery, cut_power
from office import Office
from samples import Tree, echoed, expect, lines, tiny_files, write

ROUNDS, WRITERS = 4, 5
PROMISE = "1: what was acknowledged outlasts every seat"


class Writers:
    def __init__(self, office: Office):
        self.office, self.stop = office, threading.Event()
        self.puts: dict[str, Tree] = {}
        self.outputs: dict[str, Tree] = {}
        self.removed: list[str] = []

    def write(self, draw: random.Random) -> None:
        """A name whose removal is unanswered may be there or not, and is forgotten."""
        office = self.office
        while not self.stop.is_set():
            label = f"{draw.getrandbits(40):x}"
            name, tree, choice = f"/kept/{label}", tiny_files(draw, 6, label), draw.randrange(4)
            if office.call("put", write(office.folder / "local" / label, tree), name, "--timeout", "5s").status:
                continue
            self.puts[name] = tree
            if choice == 0:
                del self.puts[name]
                if not office.call("rm", "-r", "--purge", name, "--timeout", "5s").status:
                    self.removed.append(name)
            elif choice == 1 and not office.call("stream", "--mapper", "cat", "--combine-files", "--input", name,
                                                 "--output", f"{name}-out", "--timeout", "5s").status:
                self.outputs[f"{name}-out"] = tree

    def check(self) -> None:
        office = self.office
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda name: expect(office, PROMISE, name, self.puts[name]), self.puts))
        for name, tree in self.outputs.items():
            office.check(PROMISE, echoed(office, name) == lines(tree), name)
        for name in self.removed:
            office.check("what was removed stays removed", office.call("ls", name).status == 1, name)


def members(office: Office) -> tuple[int, list[int]]:
    """The leader, and all the seats and standbys."""
    wait_until(90, lambda: len((status := office.status()).get("seats", [])) + len(status.get("standbys", [])) == 9)
    while not (status := office.status()).get("leader"):
        if not await_recovery(office):
            raise RuntimeError("there is no leader")
    return int(status["leader"]), [int(peer) for peer in status["seats"] + status["standbys"]]


def disaster(office: Office, draw: random.Random, writers: Writers, after_failover: bool) -> None:
    time.sleep(draw.uniform(8, 14))
    leader, held = members(office)
    if after_failover:
        office.note("fault the leader crashes", leader)
        office.send(leader, signal.SIGKILL)
        time.sleep(draw.uniform(1, 3))
    acknowledged = len(writers.puts)
    wait_until(10, lambda: len(writers.puts) > acknowledged)
    cut_power(office, office.peers)
    writers.stop.set()
    recover_without_logs(office, held)


def recover_without_logs(office: Office, held: list[int]) -> None:
    """The power has been cut, and those peers were the seats and standbys."""
    logs = [peer for peer in office.peers if (office.disk(peer) / "seat" / "log").exists()]
    office.note("fault blackout, and every log destroyed", f"{logs}; the members were {held}")
    for peer in logs:
        shutil.rmtree(office.disk(peer) / "seat")
    office.start(office.peers)
    office.check("no empty cluster appears", office.call("ls", "/", "--timeout", "8s").status == 3, logs)
    office.recoveries.append(office.now())
    office.note("recovery says", office.must("admin", "recover").out)
    await_recovery(office)


def lose_logs(weather: Weather) -> None:
    """In three blackouts."""
    office = weather.office
    for _ in range(3):
        time.sleep(weather.draw.uniform(15, 30))
        held = members(office)[1]
        outage = Outage(office.now(), set(office.peers), set())
        office.outages.append(outage)
        cut_power(office, office.peers)
        recover_without_logs(office, held)
        outage.end = office.now()


def run(office: Office, draw: random.Random) -> None:
    for number in range(ROUNDS):
        writers = Writers(office)
        with ThreadPoolExecutor(WRITERS) as pool:
            work = [pool.submit(writers.write, random.Random(draw.random())) for _ in range(WRITERS)]
            try:
                disaster(office, draw, writers, after_failover=number % 2 == 1)
            finally:
                writers.stop.set()
            for each in work:
                each.result()
        office.check("something was acknowledged", writers.puts, number)
        writers.check()
    office.must("fsck")
