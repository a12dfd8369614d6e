#!/usr/bin/env python3
"""Monte Carlo behind journal/parity.md: which layouts keep every chunk readable in a storm?

Usage: parity-odds.py STORM_SCRIPT. Repair is left out, so the figures are pessimistic.
"""

import random
import runpy
import sys
from collections.abc import Iterator

SPAN, HORIZON, RUNS = 20, 40, 300
storm = runpy.run_path(sys.argv[1])["storm"]


def spells(peers: int, seed: int) -> Iterator[tuple[float, int]]:
    """Yields (seconds, mask of present peers) over the first HORIZON seconds of a storm."""
    present, since = (1 << peers) - 1, 0.0
    for at, peer, _ in storm(peers, SPAN, seed, ("early", "mid", "late")[seed % 3]):
        yield min(at, HORIZON) - since, present
        if at >= HORIZON:
            return
        present, since = present ^ 1 << peer, at


def place(rng: random.Random, peers: int, load: list[int], count: int) -> int:
    """The least loaded peers, alternating between the two floors."""
    chosen, floor = [], rng.randrange(2)
    for _ in range(count):
        free = [p for p in range(peers) if p not in chosen and p * 2 // peers == floor]
        chosen.append(min(free, key=lambda p: load[p] + rng.random()))
        load[chosen[-1]] += 1
        floor ^= 1
    return sum(1 << p for p in chosen)


def run(peers: int, chunks: int, copies: int, width: int, parity: int) -> None:
    stalls = stalled = reads = crossing = 0.0
    first_floor = (1 << peers // 2) - 1
    for seed in range(RUNS):
        rng, groups = random.Random(seed), []
        for _ in range(chunks // width):
            load = [0] * peers
            data = [place(rng, peers, load, copies) for _ in range(width)]
            groups.append((data, place(rng, peers, load, parity)))
        waited = 0.0
        for seconds, present in spells(peers, seed):
            stuck = False
            for data, blocks in groups:
                missing = sum(not holders & present for holders in data)
                if missing:
                    stuck |= missing > (blocks & present).bit_count()
                    floor = present & first_floor
                    near = sum(bool(h & floor) for h in data) + (blocks & floor).bit_count()
                    reads += seconds * missing * width
                    crossing += seconds * missing * max(0, width - near)
            waited += seconds * stuck
        stalls += waited > 0
        stalled += waited
    per_chunk = RUNS * HORIZON * chunks
    rebuild = f"{reads / per_chunk:.2f} | {crossing / per_chunk:.3f}" if parity else "- | -"
    layout = f"{copies} + {parity} per {width}" if parity else f"{copies}"
    print(f"| {peers} | {chunks} | {layout} | {copies + parity / width:.1f} | {stalls / RUNS:.1%}"
          f" | {stalled / RUNS:.2f} | {rebuild} |", flush=True)


print("| Peers | Chunks | Copies + parity | On disk | Storms with a stall | Mean stall, s"
      " | Rebuild reads | Across floors |")
for peers, chunks in (12, 360), (24, 720):
    for layout in ((3, 12, 0), (6, 12, 0), (3, 4, 8), (3, 6, 12), (3, 8, 12), (3, 12, 12), (4, 4, 6),
                   (4, 6, 9), (4, 8, 12), (4, 12, 12), (3, 12, 24), (3, 16, 16), (4, 12, 18), (4, 16, 16)):
        if layout[2] <= peers:
            run(peers, chunks, *layout)
for peers in 8, 12, 24:
    for layout in (5, 1, 0), (5, 2, 0), (4, 2, 3), (3, 2, 5), (5, 4, 0), (4, 4, 6), (3, 4, 8):
        run(peers, layout[1], *layout)
for layout in (5, 6, 0), (4, 6, 8), (3, 4, 8):
    run(8, 240, *layout)
for layout in (5, 6, 0), (4, 4, 6), (3, 3, 6):
    run(6, 180, *layout)
