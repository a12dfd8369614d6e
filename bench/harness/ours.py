"""deskfarm on a bed, calm and in storms. Every answer is checked before its time is printed."""

import itertools
import json
import math
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

from .bed import Bed, Cost, check, measure, print_row
from .farm import Farm
from .storm import SHORTEST_SPAN, Storm
from .tools import ROOT, cpu_seconds

MOST_COPIES = 6
LONGEST_WAIT_FOR_DELETING = 30

Report = dict[str, Any]


class Weathered(NamedTuple):
    seconds: float
    share_present: float


class Ours:
    def __init__(self, bed: Bed, farm: Farm) -> None:
        self.bed = bed
        self.office = bed.office
        self.farm = farm
        self.expected = bed.expected
        self.numbers = itertools.count()
        self.warm: list[Cost] = []
        self.unchecked: list[Report] = []
        if "claims" not in farm("ls"):
            claims, cpu = bed.claims, cpu_seconds()
            put, parity = farm.put(claims, "/claims")
            print(f"put {put:.1f} s, protected {parity:.0f} s later, {(cpu_seconds() - cpu) / bed.gb:.1f} CPU s/GB")
        self.one_copy = farm.one_copy_bytes()
        print(f"{farm.stored_bytes() / self.one_copy:.2f} copies of {self.one_copy / 1e6:.0f} MB on disk")

    def calm(self, count_afterwards: bool) -> None:
        self.office.settle()
        with self.office.caps():
            cold, *self.warm = self._timed(1 + self.bed.warm_runs)
            if count_afterwards:
                self._count_crossings([cold, *self.warm])
        reports = self._check_and_remove()
        print_row("deskfarm cold", [cold], self.bed.gb)
        print_row("deskfarm warm", self.warm, self.bed.gb)
        print(f"cold: {phases(reports[0])}\nwarm: {phases(reports[-1])}")

    def restarted(self) -> None:
        """A first job on peers that have just been started."""
        costs = []
        for _ in range(self.bed.cold_runs - 1):
            self.farm.restart()
            self.office.settle()
            with self.office.caps():
                costs += self._timed(1)
        self._check_and_remove()
        print_row("deskfarm restarted", costs, self.bed.gb)

    def storms(self, seeds: list[int]) -> tuple[int, float]:
        """Returns the number of jobs that each storm was timed on, and its span."""
        jobs = math.ceil(SHORTEST_SPAN / self._calm_job())
        span = jobs * self._calm_job()
        print(f"storms of {jobs} jobs, span {span:.1f} s; last come each job's maps/commit")
        runs, after = [], []
        for seed in seeds:
            runs.append(self._storm(Storm(len(self.office.pcs), span, seed), jobs))
            # A shared host's speed drifts, so calm is timed all along.
            with self.office.caps():
                after += self._timed(1)
            self._check_and_remove()
        print_row("after each storm", after, self.bed.gb)
        self.warm += after
        calm = jobs * self._calm_job()
        print(
            f"over calm's {calm:.1f} s: median {statistics.median(run.seconds for run in runs) / calm:.2f}, "
            f"worst {max(run.seconds for run in runs) / calm:.2f}, "
            f"x present {statistics.median(run.seconds * run.share_present for run in runs) / calm:.2f}"
        )
        return jobs, span

    def _calm_job(self) -> float:
        """Storms are timed on whole commands, since a client can lose time in them too."""
        return statistics.median(cost.command_seconds for cost in self.warm)

    def _risk(self, patience: float = 900) -> float:
        job = ("run", "risk", "--input=/claims", f"--output=/out/{next(self.numbers)}", *self.bed.risk_options)
        done = subprocess.run(self.farm.command(*job, "--json"), capture_output=True, text=True, timeout=patience)
        if done.returncode != 0:
            raise ChildProcessError(done.stderr[-300:])
        self.unchecked.append(json.loads(done.stdout))
        return float(self.unchecked[-1]["seconds"])

    def _timed(self, jobs: int) -> list[Cost]:
        return [measure(self.office, self._risk) for _ in range(jobs)]

    def _count_crossings(self, costs: list[Cost]) -> None:
        """An output's copy on the other floor, and its parity, are made after the commit."""
        after = measure(self.office, partial(self.farm.protect, "/out"))
        output = (self.farm.one_copy_bytes() - self.one_copy) / len(costs)
        shuffle = statistics.mean(report["shuffle_bytes"] for report in self.unchecked)
        during, later = statistics.mean(cost.trunk_bytes for cost in costs), after.trunk_bytes / len(costs)
        print(
            f"MB across, a job: {during / 1e6:.0f} and {later / 1e6:.0f} later ({after.seconds:.0f} s for all), over "
            f"shuffle {shuffle / 1e6:.0f} + output {output / 1e6:.0f}: {(during + later) / (shuffle + output):.2f}"
        )

    def _storm(self, storm: Storm, jobs: int) -> Weathered:
        trace = self.farm.folder / "storm.csv"
        trace.write_text(storm.csv())
        outcome = ""
        with self.office.caps():
            play = [ROOT / "deskfarm", "local", "churn", self.farm.folder, trace]
            churn = subprocess.Popen(list(map(str, play)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            start, trunk = time.monotonic(), self.office.trunk_bytes()
            try:
                for _ in range(jobs):
                    self._risk(start + storm.morning - time.monotonic())
            except subprocess.TimeoutExpired as stall:
                outcome = f"STALLED {(stall.stderr or b'').decode()[-300:]}"
            except ChildProcessError as failure:
                outcome = f"FAILED {failure}"
            seconds, trunk = time.monotonic() - start, self.office.trunk_bytes() - trunk
            churn.kill()
            churn.wait()
        reports = list(self.unchecked)
        if outcome:
            print(f"{storm.name}: {outcome}")
        self.farm.up()
        for job in json.loads(self.farm("job", "list", "--json")) if outcome else []:
            if job["state"] == "running":
                self.farm("job", "wait", job["id"])
        # Peers that have just come back are warmed by one more job, as they were in the calm run.
        self._check_and_remove(warm_up=True)
        present = storm.share_present(seconds)
        print(
            f"{storm.name}: {seconds:.1f} s, present {present:.2f}, {trunk / 1e6:.0f} MB, "
            f"{sum(each['finished_maps_rerun'] for each in reports)} reruns, {self._copies_kept()} | "
            + " ".join(f"{each['maps_done_seconds']:.1f}/{each['seconds']:.1f}" for each in reports)
        )
        return Weathered(seconds, present)

    def _copies_kept(self) -> str:
        """What the input takes on disk, once the outputs that were just removed have gone."""
        start = time.monotonic()
        while (copies := self.farm.stored_bytes() / self.one_copy) > MOST_COPIES:
            if time.monotonic() - start > LONGEST_WAIT_FOR_DELETING:
                return f"TOO MANY COPIES: {copies:.2f}"
            time.sleep(0.5)
        return f"{copies:.2f} copies in {time.monotonic() - start:.0f} s"

    def _check_and_remove(self, warm_up: bool = False) -> list[Report]:
        reports = list(self.unchecked)
        with ThreadPoolExecutor(4) as pool:
            answers = pool.map(partial(self.farm.fingerprint, via=self.office.local), [r["output"] for r in reports])
            if warm_up:
                self._risk()
            for answer in answers:
                check(answer, self.expected, "deskfarm")
        if self.unchecked:
            self.farm.remove("/out")
        self.unchecked.clear()
        return reports


def phases(report: Report) -> str:
    maps, reduces = (
        "/".join(f"{report[kind][step]:.0f}" for step in ("fetch", "run", "store"))
        for kind in ("map_task_seconds", "reduce_task_seconds")
    )
    return (
        f"first map {report['first_map_done_seconds']:.1f}, last {report['maps_done_seconds']:.1f}; "
        f"fetch/run/store {maps} + {reduces}; shuffle {report['shuffle_bytes'] / 1e6:.0f} MB"
    )
