#!/usr/bin/env python3
"""Reducer: the mean and percentiles of the simulated reserves. Run it with one reducer."""

import sys
from bisect import bisect_left
from collections import Counter
from itertools import accumulate

PER_THOUSAND = (500, 750, 950, 995)


def main() -> None:
    histogram: "Counter[int]" = Counter()
    for line in sys.stdin:
        reserve, count = map(int, line.split())
        histogram[reserve] += count
    paths = sum(histogram.values())
    print(f"paths\t{paths}")
    if paths == 0:
        return
    print(f"mean\t{sum(reserve * count for reserve, count in histogram.items()) // paths}")
    reserves = sorted(histogram)
    reached = list(accumulate(1000 * histogram[reserve] for reserve in reserves))
    for share in PER_THOUSAND:
        print(f"p{share / 10:g}\t{reserves[bisect_left(reached, share * paths)]}")


if __name__ == "__main__":
    main()
