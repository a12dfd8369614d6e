#!/usr/bin/env python3
"""Reducer of the risk job: one line for each policy and loss year.

The key has two fields, so a claim's transactions arrive together and nothing is held in memory.
"""

import sys
from collections.abc import Iterable
from itertools import groupby
from operator import itemgetter

RETENTION_CENTS = 5_000_000
LAYER_CENTS = 95_000_000


def summarise(policy_year: bytes, rows: Iterable[list[bytes]]) -> bytes:
    claims = transactions = paid = reserve = largest = ceded = txn_id_sum = 0
    for _, claim_rows in groupby(rows, key=itemgetter(1)):
        claim_paid = 0
        latest = (0, 0, 0)
        for row in claim_rows:
            day, txn_id, txn_paid, txn_reserve = map(int, row[2].split(b" "))
            transactions += 1
            txn_id_sum += txn_id
            claim_paid += txn_paid
            latest = max(latest, (day, txn_id, txn_reserve))
        incurred = claim_paid + latest[2]
        largest = max(largest, incurred) if claims else incurred
        claims += 1
        paid += claim_paid
        reserve += latest[2]
        ceded += min(max(incurred - RETENTION_CENTS, 0), LAYER_CENTS)
    figures = (claims, transactions, paid, reserve, largest, ceded, txn_id_sum % 2**64)
    return policy_year + b",%d,%d,%d,%d,%d,%d,%d\n" % figures


def main() -> None:
    rows = (line.split(b"\t") for line in sys.stdin.buffer)
    for policy_year, group in groupby(rows, key=itemgetter(0)):
        sys.stdout.buffer.write(summarise(policy_year, group))


if __name__ == "__main__":
    main()
