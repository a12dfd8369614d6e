"""What one PC's peer and its workers use while a job runs."""

import os
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from fleet_steps.process import stat

from . import trunk
from .desk import Desk

PERIOD_SECONDS = 2
CPU = ("peer", "workers")
TICKS = os.sysconf("SC_CLK_TCK")


class Meter:
    """Keeps running totals since its start, one for each period. They stand still once the peer has gone."""

    def __init__(self, desk: Desk) -> None:
        self.desk = desk
        self.samples: list[dict[str, float]] = []
        self.first = usage(desk.process().pid())
        self.totals = dict.fromkeys(("peer", "workers", "read", "written", "across"), 0.0)
        self.received = trunk.received(desk)
        self.lock = threading.Lock()
        self.stopped = threading.Event()
        threading.Thread(target=self._record, daemon=True).start()

    def read(self) -> dict[str, float]:
        with self.lock:
            for name, count in usage(self.desk.process().pid()).items():
                self.totals[name] = max(self.totals[name], (count - self.first[name]) / (TICKS if name in CPU else 1))
            before, self.received = self.received, trunk.received(self.desk)
            self.totals["across"] += (self.received - before) % 2**32
            return dict(self.totals)

    def stop(self) -> list[dict[str, float]]:
        self.stopped.set()
        return [*self.samples, self.read()]

    def _record(self) -> None:
        start = time.monotonic()
        while not self.stopped.wait(start + PERIOD_SECONDS * (len(self.samples) + 1) - time.monotonic()):
            self.samples.append(self.read())


def usage(peer: int | None) -> Counter[str]:
    """Ticks of CPU and bytes of disk. A process's figures include those of its children that have ended."""
    stats = {pid: fields for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if (fields := stat(pid))}
    children = defaultdict(list)
    for pid, fields in stats.items():
        children[int(fields[1])].append(pid)
    used: Counter[str] = Counter()
    family = [peer] if peer and peer in stats else []
    for pid in family:
        family += children[pid]
        user, system, children_user, children_system = map(int, stats[pid][11:15])
        used["peer" if pid == peer else "workers"] += user + system
        used["workers"] += children_user + children_system
        try:
            disk = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        except OSError:
            continue
        used.update(read=int(disk["read_bytes"]), written=int(disk["write_bytes"]))
    return used
