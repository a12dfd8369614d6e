#!/usr/bin/env python3
"""The Python risk job's mapper for Hadoop, which has no --csv-columns.

It knows a note's second line only by its few commas, which holds for generated claims.
"""

import sys
from datetime import date
from functools import cache


@cache
def day_number(day: bytes) -> int:
    return date.fromisoformat(day.decode()).toordinal()


def main() -> None:
    write = sys.stdout.buffer.write
    for row in sys.stdin.buffer:
        fields = row.split(b",", 10)
        if len(fields) == 11 and fields[0] != b"txn_id":
            txn, policy, claim, loss_date, txn_date, _, _, _, paid, reserve, _ = fields
            day = day_number(txn_date)
            write(b"%s,%s\t%s\t%d %s %s %s\n" % (policy, loss_date[:4], claim, day, txn, paid, reserve))


if __name__ == "__main__":
    main()
