"""Records what one machine uses, as differences from one sample to the next."""

import os
import re
import socket
import threading
import time
from argparse import Namespace
from pathlib import Path

from harness.tools import output_of

from . import layout, machine
from .process import stat

PERIOD_SECONDS = 4
TICKS = os.sysconf("SC_CLK_TCK")


def record(options: Namespace, over: threading.Event) -> list[dict[str, float]]:
    floors = layout.floors(options)
    far = {socket.gethostbyname(host) for host in floors if floors[host] != floors[options.host]}
    before = counters(options, far)
    samples = []
    while not over.is_set():
        since = time.time()
        over.wait(PERIOD_SECONDS)
        now = counters(options, far)
        sample: dict[str, float] = {}
        for (name, source), count in now.items():
            sample[name] = round(sample.get(name, 0) + max(0, count - before.get((name, source), 0)), 2)
        samples.append(sample | {"since": since, "time": time.time()} | memory(options))
        before = now
    return samples


def counters(options: Namespace, far: set[str]) -> dict[tuple[str, object], float]:
    """Each is named by what it adds to, and by the process or connection that it starts from zero with."""
    found: dict[tuple[str, object], float] = {}
    peers = {machine.process(options, peer).pid(): peer for peer in layout.own_peers(options)}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        if (fields := stat(pid)) and int(fields[2]) in peers:
            name = f"cpu {peers[pid]}" if pid in peers else "workers"
            found[name, pid] = (int(fields[11]) + int(fields[12])) / TICKS
    user, nice, system, _, _, interrupts, deferred, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    found["machine", None] = (user + nice + system + interrupts + deferred) / TICKS
    found["stolen", None] = stolen / TICKS
    for line in output_of("ss", "-HOtin").splitlines():
        _, _, _, own, other, details = f"{line} .".split(maxsplit=5)
        sent = int(details.partition("bytes_acked:")[2].partition(" ")[0] or 0)
        found["connections", (own, other)] = 1
        if other.rpartition(":")[0].strip("[]").removeprefix("::ffff:") in far:
            found["across", (own, other)] = sent
    return found


def memory(options: Namespace) -> dict[str, float]:
    """In MB: what the machine has to spare, and what each peer has resident."""
    spare = re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0]
    found: dict[str, float] = {"spare": int(spare) * 1024 // 10**6}
    for peer in layout.own_peers(options):
        if fields := stat(machine.process(options, peer).pid() or 0):
            found[f"memory {peer}"] = int(fields[21]) * os.sysconf("SC_PAGESIZE") // 10**6
    return found
