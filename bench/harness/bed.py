"""The risk job on one office, for deskfarm and its rivals, calm and in a storm."""

import argparse
import contextlib
import json
import shutil
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

from . import hadoop, inputs, oracle
from .farm import Farm
from .hadoop import Hdfs, MapReduce
from .office import TRUNK_BITS_PER_SECOND, Office, pinned
from .spark import Spark
from .storm import SHORTEST_SPAN, Storm
from .tools import ROOT, cpu_seconds, deskfarm

MAPS_PER_GB = 45


def install(rivals: set[str]) -> None:
    """Builds and fetches everything, while the real network can still be reached."""
    deskfarm("--help")
    oracle.install()
    for rival in rivals:
        hadoop.install(rival)


@contextlib.contextmanager
def farm_in(office: Office, **tuning: object) -> Iterator[Farm]:
    for pc in office.pcs:
        tuning |= {f"{pc}.prefix": " ".join(office.on(pc)), f"{pc}.host": office.address(pc)}
    with Farm(office.scratch / "farm", len(office.pcs), office.slots, tuning) as farm:
        yield farm
    shutil.rmtree(farm.folder)


def check(answer: str, expected: str, who: str) -> None:
    if answer != expected:
        raise SystemExit(f"WRONG ANSWER from {who}: {answer}, not {expected}")


@dataclass
class Cost:
    seconds: float
    """From submit to commit."""
    command_seconds: float
    cpu_seconds: float
    trunk_bytes: int


def measure(office: Office, work: Callable[[], object]) -> Cost:
    cpu, trunk, start = cpu_seconds(), office.trunk_bytes(), time.monotonic()
    clock = work()
    whole = time.monotonic() - start
    return Cost(clock if isinstance(clock, float) else whole, whole, cpu_seconds() - cpu, office.trunk_bytes() - trunk)


class Bed:
    """Every answer is checked before its time is printed."""

    def __init__(self, office: Office, options: argparse.Namespace) -> None:
        self.office = office
        self.options = options
        self.gb: float = options.gb
        self.claims = office.local / "claims"
        inputs.claims(self.claims, self.gb)
        self.expected = oracle.expected_risk(self.claims)
        # The run that storms are timed on. deskfarm's calm run sets it.
        self.jobs: int = options.jobs
        self.span: float = options.span

    def row(self, name: str, costs: list[Cost]) -> None:
        times = [cost.seconds for cost in costs]
        cpu = statistics.median(cost.cpu_seconds for cost in costs) / self.gb
        trunk = statistics.median(cost.trunk_bytes for cost in costs) / 1e6
        print(
            f"{name}: median {statistics.median(times):.1f} s, {cpu:.1f} CPU s/GB, trunk {trunk:.0f} MB | "
            + " ".join(f"{cost.seconds:.1f} ({cost.command_seconds:.1f})" for cost in costs)
        )

    def duckdb(self) -> None:
        costs = []
        answer = self.office.local / "answer"
        for _ in range(self.options.warm_runs):
            cpu = cpu_seconds()
            seconds = oracle.write(oracle.risk_sql(self.claims), answer, pinned(self.office.cores))
            costs.append(Cost(seconds, seconds, cpu_seconds() - cpu, 0))
            check(oracle.of_files(answer / "part-*"), self.expected, "DuckDB")
            shutil.rmtree(answer)
        self.row("duckdb", costs)

    def deskfarm(self, name: str) -> None:
        with farm_in(self.office) as farm:
            put, parity = farm.put(self.claims, "/claims")
            loaded = self._disk(farm)
            print(f"{name} put {put:.1f} s, protected {parity:.0f} s later, {loaded / 1e9:.1f} GB on disk")
            if self.office.capped and name != "spread":
                # Told only now, since repair keeps to its share of the trunk, and would load slowly.
                farm.restart(trunk_bits_per_second=TRUNK_BITS_PER_SECOND)
            self.office.settle()
            self._calm(farm, name)
            jobs = self.jobs
            rows = [self._storm(farm, Storm(len(self.office.pcs), self.span, seed)) for seed in self.options.seeds]
            if rows:
                # A machine's speed drifts, and a slow calm run would flatter every storm.
                span = self.span
                self._calm(farm, "after the storms,")
                drift = span / min(span, self.span / self.jobs * jobs)
                self.jobs, self.span = jobs, span
                slowdowns, losses = ([drift * figure for figure in column] for column in zip(*rows))
                print(
                    f"storm over the faster calm: median {statistics.median(slowdowns):.2f}, "
                    f"worst {max(slowdowns):.2f}; "
                    f"x share present: median {statistics.median(losses):.2f}; disk x{self._disk(farm) / loaded:.2f}"
                )

    def _risk(self, farm: Farm, number: int, reports: list[dict[str, Any]], patience: float = 900) -> None:
        report = farm.folder / "report.json"
        job = ("run", "risk", "--input", "/claims", "--output", f"/out/{number}", "--report", report)
        maps = round(MAPS_PER_GB * self.gb)
        limit = ("timeout", "--foreground", max(0.1, patience), *pinned(self.office.spare_cores))
        words = [*limit, ROOT / "deskfarm", "--profile", farm.folder / "profile", *job, "--maps", maps]
        done = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise TimeoutError() if done.returncode == 124 else ChildProcessError(done.stderr[-300:])
        reports.append(json.loads(report.read_text()))

    def _calm(self, farm: Farm, name: str) -> None:
        reports: list[dict[str, Any]] = []
        costs: list[Cost] = []
        with self.office.caps():
            while len(costs) <= self.options.warm_runs or sum(cost.seconds for cost in costs[1:]) < SHORTEST_SPAN:
                costs.append(measure(self.office, partial(self._risk, farm, len(costs), reports)))
                if len(costs) > self.options.warm_runs and not self.options.seeds:
                    break
            if self.options.repair:
                after = measure(self.office, partial(farm.protect, "/out"))
                print(f"afterwards: {after.trunk_bytes / len(costs) / 1e6:.0f} MB a job, in {after.seconds:.0f} s")
        self._check_and_remove(farm, len(reports))
        self.row(f"{name} cold", costs[:1])
        self.row(f"{name} warm", costs[1:])
        for report in (reports[0], reports[-1]):
            print("  " + phases(report))
        warm = statistics.median(cost.seconds for cost in costs[1:])
        self.jobs = int(-(-SHORTEST_SPAN // warm))
        self.span = self.jobs * warm
        if self.options.seeds:
            print(f"storms time {self.jobs} jobs, {self.span:.1f} s when calm")

    def _storm(self, farm: Farm, storm: Storm) -> tuple[float, float]:
        """Returns the time over the calm time, and that times the share of peers present."""
        trace = farm.folder / "storm.csv"
        trace.write_text(storm.csv())
        reports: list[dict[str, Any]] = []
        outcome = ""
        with self.office.caps():
            play = [ROOT / "deskfarm", "local", "churn", farm.folder, trace]
            churn = subprocess.Popen(list(map(str, play)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            start, trunk = time.monotonic(), self.office.trunk_bytes()
            try:
                for number in range(self.jobs):
                    self._risk(farm, number, reports, start + storm.morning - time.monotonic())
            except TimeoutError:
                outcome = "STALLED " + farm("job", "list")[-200:]
            except ChildProcessError as failure:
                outcome = f"FAILED {failure}"
            seconds, trunk = time.monotonic() - start, self.office.trunk_bytes() - trunk
            churn.kill()
            churn.wait()
        farm.up()
        # Peers that have just come back are warmed by one more job, as they were in the calm run.
        self._risk(farm, self.jobs, [])
        self._check_and_remove(farm, len(reports))
        farm.protect("/claims")
        slowdown, present = seconds / self.span, storm.share_present(seconds)
        print(
            f"{storm.name:<12} {seconds:5.1f} s x{slowdown:.2f} present {present:.2f} trunk {trunk / 1e6:.0f} MB "
            f"reruns {sum(each['finished_maps_rerun'] for each in reports)} "
            f"leaders {sum(each['leader_changes'] for each in reports)} | "
            + " ".join(f"{each['maps_done_seconds']:.1f}/{each['seconds']:.1f}" for each in reports),
            outcome,
        )
        return slowdown, slowdown * present

    def _check_and_remove(self, farm: Farm, jobs: int) -> None:
        for number in range(jobs):
            check(farm.fingerprint(f"/out/{number}"), self.expected, "deskfarm")
        farm.remove("/out")

    def _disk(self, farm: Farm) -> int:
        return sum(file.stat().st_size for file in farm.folder.glob("peers/*/store/**/*") if file.is_file())

    @contextlib.contextmanager
    def hdfs(self) -> Iterator[Hdfs]:
        with contextlib.closing(Hdfs(self.office)) as hdfs:
            print(f"hdfs put {measure(self.office, partial(hdfs.put, self.claims, '/claims')).seconds:.1f} s")
            self.office.settle()
            yield hdfs

    def _rival(self, hdfs: Hdfs, name: str, risk: Callable[[str], object], runs: int) -> list[Cost]:
        with self.office.caps():
            costs = [measure(self.office, partial(risk, f"/out{number}")) for number in range(runs)]
        for number in range(runs):
            check(hdfs.take_fingerprint(f"/out{number}"), self.expected, name)
        return costs

    def hadoop(self, hdfs: Hdfs) -> None:
        with contextlib.closing(MapReduce(hdfs)) as cluster:
            costs = self._rival(hdfs, "Hadoop", partial(cluster.risk, "/claims"), 1)
            costs[0].seconds = cluster.job_seconds()
            self.row("hadoop", costs)

    def spark(self, hdfs: Hdfs, name: str, seed: int | None) -> None:
        """A storm leaves HDFS unfit for another run."""
        pcs = [pc for pc in self.office.pcs if name == "spark" or self.office.floor(pc) == 0]
        with contextlib.closing(Spark(hdfs, pcs)) as spark:
            costs = self._rival(hdfs, "Spark", spark.risk, 1 + self.options.warm_runs)
            self.row(f"{name} cold", costs[:1])
            self.row(f"{name} warm", costs[1:])
            if seed is not None:
                self._spark_storm(spark, Storm(len(self.office.pcs), self.span, seed), costs[-1].seconds)

    def _spark_storm(self, spark: Spark, storm: Storm, calm_job: float) -> None:
        stranded = sum(holders <= set(storm.gone_home) for holders in spark.hdfs.holders("/claims"))
        over = threading.Event()
        player = threading.Thread(target=spark.play, args=(storm, over))
        done, outcome = 0, "finished"
        with self.office.caps():
            start = time.monotonic()
            player.start()
            try:
                while done < self.jobs:
                    elapsed = time.monotonic() - start
                    # A job that starts after its input has gone home can only wait for morning.
                    doomed = stranded and (elapsed > storm.exodus_over or done + 1 < self.jobs)
                    cut_off = max(elapsed, storm.exodus_over) + 3 * calm_job if doomed else storm.morning
                    spark.risk(f"/out{done}", cut_off - elapsed)
                    done += 1
            except TimeoutError:
                outcome = "STALLED, cut off"
            except ChildProcessError:
                outcome = "FAILED"
            seconds = time.monotonic() - start
            over.set()
            player.join()
        print(f"spark {storm.name}: {outcome} at {seconds:.0f} s, {done}/{self.jobs} jobs, {stranded} blocks went home")
        if done == self.jobs:
            for pc in self.office.pcs:
                self.office.signal(pc, 9)
                spark.hdfs.start_on(pc)
            time.sleep(20)
            for number in range(done):
                check(spark.hdfs.take_fingerprint(f"/out{number}"), self.expected, "Spark")


def phases(report: dict[str, Any]) -> str:
    maps, reduces = (
        "/".join(f"{report[kind][step]:.0f}" for step in ("fetch", "run", "store"))
        for kind in ("map_task_seconds", "reduce_task_seconds")
    )
    return (
        f"first map {report['first_map_done_seconds']:.1f}, maps {report['maps_done_seconds']:.1f}, "
        f"commit {report['seconds']:.1f}; fetch/run/store {maps} + {reduces}; "
        f"shuffle {report['shuffle_bytes'] / 1e6:.0f} MB"
    )
