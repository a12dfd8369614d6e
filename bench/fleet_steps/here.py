"""The whole bed on one computer, with a network namespace and two cores standing in for each machine."""

import shutil
import signal
import subprocess
import sys
import threading
import time
from argparse import Namespace
from collections.abc import Callable

from harness.office import Office, isolate, run
from harness.storm import SHORTEST_SPAN
from harness.tools import ROOT

from . import answer, client, layout, table

TRUNK_BITS_PER_PEER = 5e6
OUTAGE_SECONDS = 15


class Bed:
    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.office = Office(isolate(lambda: None), options.count, 2, capped=False)
        options.host, options.folder = "master", self.office.scratch / "master"
        options.machines = self.office.scratch / "machines"
        options.machines.write_text("".join(f"pc{pc} {self.office.floor(pc)}\n" for pc in self.office.pcs))
        options.folder.mkdir()
        options.records.mkdir(parents=True)
        self.trunk = TRUNK_BITS_PER_PEER * layout.peer_count(options)
        self.token = self.office.scratch / "token"
        self.token.write_text(client.token(options))
        self.meters: dict[int, subprocess.Popen[bytes]] = {}

    def begin(self, pc: int, *step: object) -> subprocess.Popen[bytes]:
        records = self.options.records / f"pc{pc}"
        records.mkdir(exist_ok=True)
        place = ("--host", f"pc{pc}", "--folder", self.office.scratch / f"pc{pc}", "--records", records)
        fleet = ("--package", self.options.package, "--machines", self.options.machines, "--gb", self.options.gb)
        words = (sys.executable, ROOT / "bench/fleet", *place, *fleet, "--peers-each", self.options.peers_each, *step)
        return subprocess.Popen([*self.office.on(pc), *map(str, words)])

    def everywhere(self, *step: object) -> None:
        begun = [self.begin(pc, *step) for pc in self.office.pcs]
        if any([each.wait() for each in begun]):
            raise SystemExit(f"a machine's step {step[0]} failed")

    def start(self) -> None:
        self.everywhere("start", "--token", self.token, "--trunk", self.trunk)
        for pc in self.office.pcs:
            if pc not in self.meters or self.meters[pc].poll() is not None:
                self.meters[pc] = self.begin(pc, "meter")

    def measure(self, name: str, trouble: Callable[[float], object] = lambda at: None) -> float:
        """`trouble` is told when the job will be submitted."""
        client.await_everyone(self.options)
        time.sleep(10)
        self.options.name, self.options.at = name, time.time() + 4
        trouble(self.options.at)
        seconds = client.run(self.options)
        self.start()
        client.await_everyone(self.options)
        self.everywhere("add-up", name)
        answer.check(self.options)
        client.remove(self.options)
        return seconds

    def storm(self, seed: int, span: float) -> None:
        storm = ("storm", "--span", span, "--seed", seed, "--at")
        self.measure(f"storm-{seed}", lambda at: [self.begin(pc, *storm, at) for pc in self.office.pcs])

    def outage(self, name: str, after: float, begin: Callable[[], object], end: Callable[[], object]) -> None:
        def schedule(at: float) -> None:
            threading.Timer(at + after - time.time(), begin).start()
            threading.Timer(at + after + OUTAGE_SECONDS - time.time(), end).start()

        self.measure(name, schedule)
        time.sleep(OUTAGE_SECONDS)

    def kill_machines(self) -> None:
        for pc in self.office.pcs[::8]:
            self.office.signal(pc, signal.SIGKILL)


def measure(options: Namespace) -> None:
    bed = Bed(options)
    bed.start()
    client.load(options)
    for pc in bed.office.pcs:
        # Only now does the profile know of other peers than the founder.
        shutil.copytree(options.folder / "admin", bed.office.scratch / f"pc{pc}" / "admin")
    for floor in (0, 1):
        run(f"tc qdisc add dev trunk{floor} root tbf rate {bed.trunk:.0f}bit burst 256kb latency 50ms")
    bed.measure("cold")
    calm = min(bed.measure(f"warm-{turn}") for turn in (1, 2))
    if not options.calm_only:
        for seed in (1, 2, 3):
            bed.storm(seed, max(calm, SHORTEST_SPAN))
        bed.outage("machines-die", calm / 3, bed.kill_machines, lambda: None)
        bed.outage("cut", calm / 3, lambda: run("ip link set trunk0 down"), lambda: run("ip link set trunk0 up"))
    table.show(options)
