"""What these machines pay to move a byte over plain TCP. The limit is counted from it."""

import json
import os
import socket
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor

from . import layout, meter
from .lockstep import Lockstep

PORT = 7300
NEIGHBOURS = 4
MEGABYTES_EACH = 100
PATIENCE_SECONDS = 60
FILE = "wire.json"


def price(options: Namespace) -> None:
    """Every machine sends to its neighbours on its floor, all at once."""
    floors = layout.floors(options)
    steps = Lockstep(options.host, options.client, list(floors))
    ring = [host for host in floors if floors[host] == floors.get(options.host)]
    hops = range(1, min(NEIGHBOURS + 1, len(ring)))
    with socket.create_server((options.host, PORT)) as server:
        server.settimeout(PATIENCE_SECONDS)
        steps.everywhere(lambda: None)
        used = steps.on_pcs(lambda: exchange(server, [ring[ring.index(options.host) - hop] for hop in hops]))
    if steps.is_client:
        seconds, gigabytes, cores = map(sum, zip(*used))
        options.records.mkdir(parents=True, exist_ok=True)
        (options.records / FILE).write_text(json.dumps({"cpu_seconds_per_gb": seconds / gigabytes, "cores": cores}))
        print(f"Plain TCP costs {seconds / gigabytes:.1f} CPU s/GB, both ends together, on {cores} cores")


def exchange(server: socket.socket, hosts: list[str]) -> tuple[float, float, int]:
    def take() -> None:
        room = bytearray(1 << 20)
        with server.accept()[0] as link:
            while link.recv_into(room):
                pass

    def send(host: str) -> None:
        block = bytes(10**6)
        with socket.create_connection((host, PORT)) as link:
            for _ in range(MEGABYTES_EACH):
                link.sendall(block)

    before = meter.cores()["machine"]
    with ThreadPoolExecutor(2 * NEIGHBOURS) as pool:
        for work in [pool.submit(take) for _ in hosts] + [pool.submit(send, host) for host in hosts]:
            work.result()
    return meter.cores()["machine"] - before, len(hosts) * MEGABYTES_EACH / 1000, len(os.sched_getaffinity(0))
