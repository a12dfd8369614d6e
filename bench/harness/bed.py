"""What every benchmark on an office needs: a cluster, an input, and a way to time and check a job."""

import contextlib
import functools
import shutil
import statistics
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from . import hadoop, inputs, oracle
from .farm import Farm
from .office import Office
from .tools import cpu_seconds, deskfarm

MAPS_PER_GB = 45


def install(rivals: set[str]) -> None:
    """Builds and fetches everything, while the real network can still be reached."""
    deskfarm("--help")
    oracle.install()
    for rival in rivals:
        hadoop.install(rival)


@contextlib.contextmanager
def farm_in(office: Office, keep: Path | None = None, **tuning: object) -> Iterator[Farm]:
    """The cluster is deleted afterwards, unless it is given a folder to keep."""
    for pc in office.pcs:
        tuning |= {f"{pc}.prefix": " ".join(office.on(pc)), f"{pc}.host": office.address(pc)}
    places = ("--sites", len(office.sites), "--floors", len(office.floors) // len(office.sites))
    folder = (keep or office.scratch) / "farm"
    with Farm(folder, len(office.pcs), office.slots, tuning, office.spare_cores, places) as farm:
        yield farm
    if not keep:
        shutil.rmtree(farm.folder)


def check(answer: str, expected: str, who: str) -> None:
    if answer != expected:
        raise SystemExit(f"WRONG ANSWER from {who}: {answer}, not {expected}")


@dataclass
class Cost:
    seconds: float
    command_seconds: float
    cpu_seconds: float
    trunk_bytes: int

    def __str__(self) -> str:
        return f"{self.seconds:.1f} ({self.command_seconds:.1f})"


def measure(office: Office, job: Callable[[], float | None], clock: Callable[[], float] = lambda: 0) -> Cost:
    """Runs a job. Its time from submit to commit is what it returns, or else is read from the clock afterwards."""
    cpu, trunk, start = cpu_seconds(), office.trunk_bytes(), time.monotonic()
    seconds = job()
    spent = time.monotonic() - start, cpu_seconds() - cpu, office.trunk_bytes() - trunk
    return Cost(seconds or clock(), *spent)


def print_row(name: str, costs: list[Cost], gb: float) -> None:
    if costs:
        print(
            f"{name}: median {statistics.median(cost.seconds for cost in costs):.2f} s, "
            f"{statistics.median(cost.cpu_seconds for cost in costs) / gb:.1f} CPU s/GB, "
            f"trunk {statistics.median(cost.trunk_bytes for cost in costs) / 1e6:.0f} MB | {' '.join(map(str, costs))}"
        )


@dataclass
class Bed:
    """The risk job on one office. A later run with the same `keep` folder needn't make or load the input again."""

    office: Office
    gb: float
    maps: int | None
    warm_runs: int
    cold_runs: int
    parquet: bool
    keep: Path | None

    @property
    def risk_options(self) -> list[str]:
        return [f"--maps={self.maps}"] if self.maps else []

    @functools.cached_property
    def claims(self) -> Path:
        inputs.claims(self.office.local / "claims", self.gb)
        return self.office.local / "claims"

    @functools.cached_property
    def expected(self) -> str:
        file = (self.keep or self.office.scratch) / f"answer-{self.gb}"
        if not file.exists():
            file.write_text(oracle.expected_risk(self.claims))
        return file.read_text()
