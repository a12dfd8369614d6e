"""The least time that the cores, disks, ports and trunk of the PCs present allow for the risk job.

Each floor reduces a share of the keys. A chunk is mapped on one floor, which sends the other its share, or on
both. The shuffle is written three times and read once, the output is written three times, and no reduce starts
before the last map has ended. What is reused is not mapped, and is reduced from a folded base.
"""

import itertools
from dataclasses import dataclass

CORES = 2
DISK_BYTES_PER_SECOND = 100e6
PORT_BYTES_PER_SECOND = 119e6
PAYLOAD_BYTES_PER_BIT = 0.95 / 8
MAP_CPU_SECONDS_PER_BYTE = 6e-9
REDUCE_CPU_SECONDS_PER_BYTE = 3e-9
FOLDED_REDUCE_CPU_SHARE = 0.4
BUSIEST_KEY_SHARE = 0.001
STEPS = [step / 40 for step in range(41)]


@dataclass
class Work:
    claims: float
    stored_input: float
    shuffle: float
    stored_output: float
    reused: float


def seconds(work: Work, present: list[float], only: list[float], trunk_bits: float) -> float:
    """For each floor, `present` counts its PCs, and `only` is the share of the input that it alone can map."""
    shared = 1 - sum(only)
    least = float("inf")
    reduce_cpu = work.claims * REDUCE_CPU_SECONDS_PER_BYTE * (1 - work.reused * (1 - FOLDED_REDUCE_CPU_SHARE))
    for keys, twice, first in itertools.product(STEPS, STEPS[::2], STEPS[::2]):
        reduced = (keys, 1 - keys)
        once = [only[floor] + shared * (1 - twice) * part for floor, part in enumerate((first, 1 - first))]
        mapping, reducing = 0.0, BUSIEST_KEY_SHARE * work.shuffle / DISK_BYTES_PER_SECOND
        for floor, pcs in enumerate(present):
            mapped, own = once[floor] + shared * twice, reduced[floor]
            mapping = max(
                mapping,
                mapped * work.claims * MAP_CPU_SECONDS_PER_BYTE / CORES / pcs,
                (mapped * work.stored_input + 3 * own * work.shuffle) / DISK_BYTES_PER_SECOND / pcs,
                2 * own * work.shuffle / PORT_BYTES_PER_SECOND / pcs,
                once[floor] * (1 - own) * work.shuffle / (trunk_bits * PAYLOAD_BYTES_PER_BIT),
            )
            reducing = max(
                reducing,
                own * reduce_cpu / CORES / pcs,
                own * (work.shuffle + 3 * work.stored_output) / DISK_BYTES_PER_SECOND / pcs,
            )
        least = min(least, mapping * (1 - work.reused) + reducing)
    return least
