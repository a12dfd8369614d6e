#!/usr/bin/env python3
"""Mapper of the risk job: keys each transaction by policy and loss year, then by claim.

Run it with --csv-columns, so that each row arrives on one line with these columns in this order.
"""

import os
import sys
from datetime import date
from functools import cache

COLUMNS = "txn_id,policy_id,claim_id,loss_date,txn_date,paid_cents,reserve_cents"


@cache
def year(day: bytes) -> int:
    return date.fromisoformat(day.decode()).year


@cache
def day_number(day: bytes) -> int:
    return date.fromisoformat(day.decode()).toordinal()


def main() -> None:
    if os.environ.get("stream_csv_header") != COLUMNS:
        sys.exit(f"Run this job with --csv-columns {COLUMNS}")
    write = sys.stdout.buffer.write
    for row in sys.stdin.buffer:
        txn, policy, claim, loss_date, txn_date, paid, reserve = row.split(b",")
        # The last field still ends in the row's line break.
        write(
            b"%s,%d\t%d\t%d %s %s %s"
            % (policy, year(loss_date), int(claim), day_number(txn_date), txn, paid, reserve)
        )


if __name__ == "__main__":
    main()
