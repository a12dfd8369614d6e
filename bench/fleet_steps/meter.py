"""Records what one machine uses, as differences from one sample to the next."""

import contextlib
import functools
import itertools
import os
import socket
import threading
import time
from argparse import Namespace
from collections import Counter
from pathlib import Path

from harness.tools import output_of

from . import layout, machine
from .process import stat

PERIOD_SECONDS = 0.5
# Listing thousands of connections is dear.
PERIODS_PER_LISTING = 8
TICKS = os.sysconf("SC_CLK_TCK")

Sample = dict[str, float]
# Each is named by what it adds to, and by the process or connection that it starts from zero with.
Counters = dict[tuple[str, object], float]


def record(options: Namespace, over: threading.Event) -> list[Sample]:
    floors = layout.floors(options)
    far = {socket.gethostbyname(host) for host in floors if floors[host] != floors[options.host]}
    before = processes(options) | connections(far)
    samples, since = [], time.time()
    for turn in itertools.count(1):
        last = over.wait(PERIOD_SECONDS)
        now = processes(options) | (connections(far) if last or turn % PERIODS_PER_LISTING == 0 else {})
        sample: Sample = {"since": since, "time": (since := time.time())}
        for (name, source), count in now.items():
            sample[name] = round(sample.get(name, 0) + max(0, count - before.get((name, source), 0)), 4)
        samples.append(sample | memory(options))
        before |= now
        if last:
            break
    return samples


def only_for(leaders: list[str], samples: list[Sample]) -> list[Sample]:
    """Drops what was noted of each other peer, under names such as `loop 17`."""
    wanted = {"", *leaders}
    return [{name: count for name, count in each.items() if name.partition(" ")[2] in wanted} for each in samples]


def cores() -> Sample:
    """Seconds of the cores that this program may use."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row for line in Path("/proc/stat").read_text().splitlines() if (row := line.split())[0] in own]
    user, nice, system, idle, disk, hard, soft, stolen = (sum(int(row[at]) for row in rows) for at in range(1, 9))
    ticks = {"machine": user + nice + system + hard + soft, "idle": idle, "disk_wait": disk, "stolen": stolen}
    return {name: count / TICKS for name, count in ticks.items()}


def processes(options: Namespace) -> Counters:
    found: Counters = {(name, None): seconds for name, seconds in cores().items()}
    peers = running(options)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        if (fields := stat(pid)) and int(fields[2]) in peers:
            found["peers" if pid in peers else "workers", pid] = (int(fields[11]) + int(fields[12])) / TICKS
    for pid, peer in peers.items():
        # A peer that is starting or ending has no deciding thread.
        with contextlib.suppress(OSError, StopIteration):
            ran, waited, _ = (deciding_thread(pid) / "schedstat").read_text().split()
            found |= {(f"loop {peer}", pid): int(ran) / 1e9, (f"queued {peer}", pid): int(waited) / 1e9}
    return found


def running(options: Namespace) -> dict[int, int]:
    return {pid: peer for peer in layout.own_peers(options) if (pid := machine.process(options, peer).pid())}


@functools.cache
def deciding_thread(pid: int) -> Path:
    return next(task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == "loop\n")


def connections(far: set[str]) -> Counters:
    found: Counters = {}
    for line in output_of("ss", "-HOtin").splitlines():
        _, _, _, own, other, details = f"{line} .".split(maxsplit=5)
        sent = int(details.partition("bytes_acked:")[2].partition(" ")[0] or 0)
        found["connections", (own, other)] = 1
        if other.rpartition(":")[0].strip("[]").removeprefix("::ffff:") in far:
            found["across", (own, other)] = sent
    return found


def memory(options: Namespace) -> Sample:
    """What each peer has resident, in MB."""
    pages = {peer: int(fields[21]) for pid, peer in running(options).items() if (fields := stat(pid))}
    return {f"memory {peer}": count * os.sysconf("SC_PAGESIZE") // 10**6 for peer, count in pages.items()}


def between(samples: list[Sample], begin: float, end: float) -> Counter[str]:
    """Adds up the samples of that time. One that lies partly outside it counts in part."""
    total: Counter[str] = Counter()
    for sample in samples:
        share = (min(end, sample["time"]) - max(begin, sample["since"])) / (sample["time"] - sample["since"])
        if share > 0:
            total.update({name: share * count for name, count in sample.items()})
    return total
