#!/usr/bin/env python3
"""Mapper: simulates the outstanding reserve of the run-off triangle in triangle.csv.

Each input line is a seed and a number of paths. A path develops every open year to its end, by
ratios drawn from those that earlier years showed at the same age. All randomness comes from the
line's seed, so the answer is the same however the lines are shared out and whatever is run twice.
"""

import csv
import random
import sys
from collections import Counter

BUCKET = 1_000
PATHS_PER_REPORT = 50_000


def read_triangle() -> list[list[float]]:
    """Cumulative payments: a row for each accident year, a value for each age."""
    with open("triangle.csv", newline="", encoding="utf-8-sig") as file:
        return [[float(paid) for paid in row[1:] if paid] for row in list(csv.reader(file))[1:]]


def observed_ratios(triangle: list[list[float]]) -> list[list[float]]:
    ages = max(len(year) for year in triangle)
    return [
        [year[age + 1] / year[age] for year in triangle if len(year) > age + 1]
        for age in range(ages - 1)
    ]


def one_path(triangle: list[list[float]], ratios: list[list[float]], rng: random.Random) -> float:
    reserve = 0.0
    for year in triangle:
        ultimate = year[-1]
        age = len(year) - 1
        for choices in ratios[age:]:
            # Of Random's methods, only random() is promised to be the same in every Python.
            ultimate *= choices[int(rng.random() * len(choices))]
        reserve += ultimate - year[-1]
    return reserve


def main() -> None:
    triangle = read_triangle()
    ratios = observed_ratios(triangle)
    histogram: "Counter[int]" = Counter()
    for line in sys.stdin:
        seed, paths = map(int, line.split())
        rng = random.Random(seed)
        for path in range(paths):
            if path % PATHS_PER_REPORT == 0:
                print(f"reporter:status:seed {seed}, path {path} of {paths}", file=sys.stderr)
            histogram[round(one_path(triangle, ratios, rng) / BUCKET) * BUCKET] += 1
        print(f"reporter:counter:reserve,paths,{paths}", file=sys.stderr)
    for reserve, count in sorted(histogram.items()):
        print(f"{reserve}\t{count}")


if __name__ == "__main__":
    main()
