#!/usr/bin/env python3
"""Mapper: writes each word with how often it was seen."""

import sys
from collections import Counter

# Counting here leaves far less to shuffle. The limit keeps the memory bounded.
MAX_WORDS = 500_000


def flush(counts: "Counter[bytes]") -> None:
    sys.stdout.buffer.writelines(b"%s\t%d\n" % pair for pair in counts.items())
    counts.clear()


def main() -> None:
    counts: "Counter[bytes]" = Counter()
    while block := sys.stdin.buffer.read(1 << 18):
        counts.update((block + sys.stdin.buffer.readline()).split())
        if len(counts) > MAX_WORDS:
            flush(counts)
    flush(counts)


if __name__ == "__main__":
    main()
