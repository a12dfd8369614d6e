"""The risk job's answer, worked out plainly."""
import collections
import csv
from pathlib import Path
from typing import Iterable

RETENTION, COVER = 5_000_000, 95_000_000


def answer(folder: Path) -> list[bytes]:
    return answer_of(folder.iterdir())


def answer_of(files: Iterable[Path]) -> list[bytes]:
    claims = collections.defaultdict(list)
    for path in files:
        with open(path, newline="", encoding="utf-8-sig") as file:
            for row in csv.DictReader(file):
                claims[row["policy_id"], row["loss_date"][:4], row["claim_id"]].append(
                    (row["txn_date"], int(row["txn_id"]), int(row["paid_cents"]), int(row["reserve_cents"])))
    years = collections.defaultdict(list)
    for (policy, year, _), transactions in claims.items():
        _, ids, payments, _ = zip(*transactions)
        years[policy, year].append((len(ids), sum(payments), max(transactions)[3], sum(ids)))
    result = []
    for key, totals in years.items():
        counts, paid, reserves, ids = zip(*totals)
        incurred = [sum(pair) for pair in zip(paid, reserves)]
        ceded = sum(min(max(amount - RETENTION, 0), COVER) for amount in incurred)
        fields = (*key, len(totals), sum(counts), sum(paid), sum(reserves), max(incurred), ceded, sum(ids) % 2**64)
        result.append(",".join(map(str, fields)).encode())
    return sorted(result)
