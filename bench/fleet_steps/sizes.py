"""The beds: what each peer is given, and what the job asks of it."""

from argparse import Namespace
from dataclasses import dataclass


@dataclass(frozen=True)
class Size:
    peers_each: int
    slots: int
    gb_per_peer: float
    # None leaves it to the coordinator.
    maps_per_gb: int | None
    reducers_per_gb: float
    trunk_bits_per_peer: float
    # The caps that each machine must be given, by whatever means. None where it has none.
    disk_bytes_per_second: float | None = None
    port_bits_per_second: float | None = None


BEDS = {
    "fleet": Size(10, 1, 0.2, 45, 2, 5e6),
    "office": Size(20, 1, 0.2, 45, 2, 5e6),
    "load": Size(1, 2, 10, None, 0.6, 1e9, 100 * 2**20, 1e9),
}


def fill_in(options: Namespace, machines: int) -> None:
    """Sets whatever the command line left to the bed."""
    size = BEDS[options.bed]
    options.peers_each = options.peers_each or size.peers_each
    options.slots = options.slots or size.slots
    peers = machines * options.peers_each
    options.gb = options.gb or round(size.gb_per_peer * peers, 3)
    options.trunk = options.trunk or size.trunk_bits_per_peer * peers


def reducers(options: Namespace) -> int:
    return max(1, round(BEDS[options.bed].reducers_per_gb * float(options.gb)))


def job_options(options: Namespace) -> list[object]:
    maps = BEDS[options.bed].maps_per_gb
    return ["--reducers", reducers(options), *(["--maps", round(maps * options.gb)] if maps else [])]
