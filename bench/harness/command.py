"""The command line of bench/open and bench/two-floors."""

import argparse
from pathlib import Path

from . import rivals
from .bed import MAPS_PER_GB, Bed, farm_in, install
from .beside import Beside
from .office import TRUNK_BITS_PER_SECOND, Office, isolate
from .ours import Ours
from .storm import SHORTEST_SPAN, Storm

SPARKS = ("spark", "spark-floor")


def numbers(text: str) -> list[int]:
    return [int(each) for each in text.split(",") if each]


def parse(description: str | None, peers: int, gb: float, systems: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--peers", type=int, default=peers, help="PCs; there are storms for 12 and 24")
    parser.add_argument("--cores", type=int, default=24, help="shared out among the PCs, as slots")
    parser.add_argument("--gb", type=float, default=gb, help="of claims")
    parser.add_argument("--maps", type=int, help=f"and HDFS's blocks; otherwise deskfarm's own, and {MAPS_PER_GB} a GB")
    parser.add_argument("--systems", default=systems, help="of duckdb, deskfarm, hadoop, spark, spark-floor")
    parser.add_argument("--cold-runs", type=int, default=1, help="each further one restarts peers or the application")
    parser.add_argument("--warm-runs", type=int, default=3, help="calm jobs after the first")
    parser.add_argument("--seeds", type=numbers, default="1,2,3,4,5,6,7,8,9", help="deskfarm's storms")
    parser.add_argument("--spark-seeds", type=numbers, default="1,2,3", help="Spark's storms")
    parser.add_argument("--jobs", type=int, default=1, help="in Spark's storms, if deskfarm's aren't run")
    parser.add_argument("--span", type=float, default=SHORTEST_SPAN, help="of Spark's storms, likewise")
    parser.add_argument("--parquet", action="store_true", help="also time DuckDB and Spark, calm, on Parquet")
    parser.add_argument("--untold", action="store_true", help="let deskfarm find out the trunk's speed")
    parser.add_argument("--crossings", action="store_true", help="also count what crosses the trunk after commits")
    parser.add_argument("--small-jobs", type=int, default=0, help="also time so many of 200 MB beside big ones")
    parser.add_argument("--keep", type=Path, help="a folder that keeps deskfarm's store, for runs of the same size")
    options = parser.parse_args()
    options.systems = options.systems.split(",")
    if unknown := set(options.systems) - {"duckdb", "deskfarm", "hadoop", *SPARKS}:
        parser.error(f"no such system: {', '.join(unknown)}")
    if min(options.warm_runs, options.cold_runs) < 1:
        parser.error("there must be a cold and a warm run")
    if options.keep:
        options.keep = options.keep.resolve()
        options.keep.mkdir(exist_ok=True)
    return options


def main(description: str | None, capped: bool, peers: int, gb: float, systems: str) -> None:
    options = parse(description, peers, gb, systems)
    sparks = [name for name in options.systems if name in SPARKS]
    needed = {"hadoop", "spark"} if sparks else {"hadoop"} & set(options.systems)
    office = Office(isolate(lambda: install(needed)), options.peers, max(1, options.cores // options.peers), capped)
    bed = Bed(office, options.gb, options.maps, options.warm_runs, options.cold_runs, options.parquet, options.keep)
    jobs, span = options.jobs, options.span

    print("Times are from submit to commit, with the whole command's in brackets.")
    if "duckdb" in options.systems:
        rivals.duckdb(bed)
    if "deskfarm" in options.systems:
        with farm_in(office, options.keep) as farm:
            ours = Ours(bed, farm)
            if capped and not options.untold:
                # Told only now, since repair keeps to its share of the trunk, and would load slowly.
                farm.restart(trunk_bits_per_second=TRUNK_BITS_PER_SECOND)
            ours.calm(options.crossings)
            if options.small_jobs:
                Beside(bed, farm, options.small_jobs).measure()
            if options.seeds:
                jobs, span = ours.storms(options.seeds)
            ours.restarted()
    if not needed:
        return
    storms = [Storm(options.peers, span, seed) for seed in options.spark_seeds if sparks]
    with rivals.loaded_hdfs(bed) as hdfs:
        if "hadoop" in options.systems:
            rivals.hadoop(bed, hdfs)
        for name in sparks:
            rivals.spark(bed, hdfs, name, storms[0] if storms and name == sparks[-1] else None, jobs)
    for storm in storms[1:]:
        with rivals.loaded_hdfs(bed) as hdfs:
            rivals.spark(bed, hdfs, sparks[-1], storm, jobs)
