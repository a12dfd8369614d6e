"""The command line of bench/open and bench/two-floors."""

import argparse

from .bed import Bed, install
from .office import Office, isolate
from .storm import SHORTEST_SPAN

OURS = ("deskfarm", "spread")
SPARKS = ("spark", "spark-floor")


def numbers(text: str) -> list[int]:
    return [int(each) for each in text.split(",") if each]


def main(description: str | None, capped: bool, peers: int, gb: float, systems: str) -> None:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--peers", type=int, default=peers, help="PCs")
    parser.add_argument("--cores", type=int, default=24, help="shared out among the PCs, as slots")
    parser.add_argument("--gb", type=float, default=gb, help="of claims")
    parser.add_argument("--systems", default=systems, help="of duckdb, deskfarm, spread, hadoop, spark, spark-floor")
    parser.add_argument("--warm-runs", type=int, default=3, help="calm jobs after the first")
    parser.add_argument("--seeds", type=numbers, default="1,2,3,4,5,6,7,8,9", help="deskfarm's storms")
    parser.add_argument("--spark-seeds", type=numbers, default="1,2,3", help="Spark's storms")
    parser.add_argument("--jobs", type=int, default=1, help="in Spark's storms, if deskfarm isn't run")
    parser.add_argument("--span", type=float, default=SHORTEST_SPAN, help="of Spark's storms, if deskfarm isn't run")
    parser.add_argument("--repair", action="store_true", help="count what crosses the trunk after the calm jobs")
    options = parser.parse_args()
    chosen = options.systems.split(",")
    if unknown := set(chosen) - {"duckdb", "hadoop", *OURS, *SPARKS}:
        parser.error(f"no such system: {', '.join(unknown)}")
    sparks = [name for name in chosen if name in SPARKS]
    rivals = {"hadoop", "spark"} if sparks else {"hadoop"} & set(chosen)

    scratch = isolate(lambda: install(rivals))
    bed = Bed(Office(scratch, options.peers, max(1, options.cores // options.peers), capped), options)
    if "duckdb" in chosen:
        bed.duckdb()
    for name in OURS:
        if name in chosen:
            bed.deskfarm(name)
    if not rivals:
        return
    seeds = options.spark_seeds if sparks else []
    with bed.hdfs() as hdfs:
        if "hadoop" in chosen:
            bed.hadoop(hdfs)
        for name in sparks:
            bed.spark(hdfs, name, seeds[0] if seeds and name == sparks[-1] else None)
    for seed in seeds[1:]:
        with bed.hdfs() as hdfs:
            bed.spark(hdfs, sparks[-1], seed)
