"""DuckDB, Hadoop and Spark on a bed. Every answer is checked before its time is printed."""

import contextlib
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import oracle
from .bed import MAPS_PER_GB, Bed, Cost, check, measure, print_row
from .hadoop import Hdfs, MapReduce
from .office import pinned
from .spark import PARQUET, Spark
from .storm import Storm
from .tools import cpu_seconds

COPIES_IN_STORMS = 6


def duckdb(bed: Bed) -> None:
    _duckdb(bed, "duckdb", oracle.risk_sql(bed.claims))
    if bed.parquet:
        file = bed.office.local / "claims.parquet"
        _duckdb(bed, "duckdb on parquet", oracle.risk_sql_on_parquet(bed.claims, file))
        file.unlink()


def _duckdb(bed: Bed, name: str, sql: str) -> None:
    costs = []
    answer = bed.office.local / "answer"
    risk = partial(oracle.write, sql, answer, pinned(bed.office.cores))
    for _ in range(bed.warm_runs):
        costs.append(measure(bed.office, risk))
        check(oracle.of_files(answer / "part-*"), bed.expected, "DuckDB")
        shutil.rmtree(answer)
    print_row(name, costs, bed.gb)


@contextlib.contextmanager
def loaded_hdfs(bed: Bed) -> Iterator[Hdfs]:
    with contextlib.closing(Hdfs(bed.office)) as hdfs:
        claims, cpu, start = bed.claims, cpu_seconds(), time.monotonic()
        hdfs.put(claims, "/claims", MAPS_PER_GB * bed.gb / bed.maps if bed.maps else 1)
        print(f"hdfs put {time.monotonic() - start:.1f} s, {(cpu_seconds() - cpu) / bed.gb:.1f} CPU s/GB")
        yield hdfs


def stranded_blocks(hdfs: Hdfs, storm: Storm) -> int:
    """The input's blocks whose holders all go home. HDFS takes 40 s to start copying any."""
    return sum(holders <= storm.exodus().keys() for holders in hdfs.holders(PARQUET))


def checked(bed: Bed, hdfs: Hdfs, name: str, jobs: int) -> None:
    with ThreadPoolExecutor(4) as pool:
        for answer in pool.map(hdfs.take_fingerprint, [f"/out{number}" for number in range(jobs)]):
            check(answer, bed.expected, name)


def hadoop(bed: Bed, hdfs: Hdfs) -> None:
    """Every job of Hadoop's is cold, since each task has a new JVM."""
    with contextlib.closing(MapReduce(hdfs)) as cluster:
        bed.office.settle()
        with bed.office.caps():
            cost = measure(bed.office, partial(cluster.risk, "/claims", "/out0"), cluster.last_job_seconds)
    checked(bed, hdfs, "Hadoop", 1)
    print_row("hadoop", [cost], bed.gb)


def timed(bed: Bed, cluster: Spark, jobs: int) -> list[Cost]:
    with bed.office.caps():
        costs = [measure(bed.office, partial(cluster.risk, f"/out{number}")) for number in range(jobs)]
    checked(bed, cluster.hdfs, "Spark", jobs)
    return costs


def spark(bed: Bed, hdfs: Hdfs, name: str, storm: Storm | None, storm_jobs: int) -> None:
    """A storm leaves HDFS unfit for another run."""
    pcs = [pc for pc in bed.office.pcs if name == "spark" or bed.office.floor(pc) == 0]
    with contextlib.closing(Spark(hdfs, pcs)) as cluster:
        bed.office.settle()
        colds = []
        for _ in range(bed.cold_runs - 1):
            colds += timed(bed, cluster, 1)
            cluster.end_application()
        cold, *warm = timed(bed, cluster, 1 + bed.warm_runs)
        print_row(f"{name} cold", [*colds, cold], bed.gb)
        print_row(f"{name} warm", warm, bed.gb)
        if not storm and not bed.parquet:
            return
        print_row("converting", [measure(bed.office, partial(cluster.risk, PARQUET))], bed.gb)
        if storm:
            hdfs.shell("-setrep", "-w", COPIES_IN_STORMS, PARQUET)
        bed.office.settle()
        warm = timed(bed, cluster, 1 + bed.warm_runs)[1:]
        print_row(f"{name} warm on parquet", warm, bed.gb)
        if storm:
            weather(bed, cluster, storm, storm_jobs, warm[-1].seconds)
        else:
            hdfs.shell("-rm", "-r", PARQUET)


def weather(bed: Bed, cluster: Spark, storm: Storm, jobs: int, calm_job: float) -> None:
    exodus_over = max(storm.exodus().values())
    stranded = stranded_blocks(cluster.hdfs, storm)
    over = threading.Event()
    player = threading.Thread(target=cluster.play, args=(storm, over))
    ends: list[float] = []
    outcome = "finished"
    with bed.office.caps():
        start = time.monotonic()
        player.start()
        try:
            while len(ends) < jobs:
                elapsed = time.monotonic() - start
                # A job that starts after its input has gone home can only wait for morning.
                doomed = stranded and (elapsed > exodus_over or len(ends) + 1 < jobs)
                cut_off = max(elapsed, exodus_over) + 3 * calm_job if doomed else storm.morning
                cluster.risk(f"/out{len(ends)}", cut_off - elapsed)
                ends.append(round(time.monotonic() - start, 1))
        except TimeoutError:
            outcome = "STALLED, cut off"
        except ChildProcessError:
            outcome = "FAILED"
        seconds = time.monotonic() - start
        over.set()
        player.join()
    print(
        f"spark {storm.name}: {outcome} at {seconds:.0f} s; jobs ended at {ends}; "
        f"{stranded} blocks had gone home by {exodus_over:.0f} s"
    )
    if len(ends) == jobs:
        for pc in bed.office.pcs:
            bed.office.signal(pc, signal.SIGKILL)
            cluster.hdfs.start_on(pc)
        bed.office.settle()
        checked(bed, cluster.hdfs, "Spark", jobs)
