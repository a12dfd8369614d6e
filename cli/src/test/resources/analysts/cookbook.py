"""Works out the answers of docs/cookbook.md from the local files, and compares those that its recipes left here."""
# mypy: disable-error-code="import"
import csv
from collections import Counter
from decimal import Decimal
from pathlib import Path

import numpy as np

Rows = list[dict[str, str]]


def read(pattern: str) -> Rows:
    rows: Rows = []
    for path in sorted(Path().glob(pattern)):
        with path.open(newline="", encoding="utf-8") as file:
            rows += csv.DictReader(file)
    assert rows, pattern
    return rows


def triangle(rows: Rows, asof: str) -> Rows:
    cells: Counter[tuple[int, int]] = Counter()
    for row in rows:
        if row["txn_date"] <= asof:
            year = int(row["loss_date"][:4])
            cells[year, int(row["txn_date"][:4]) - year] += int(row["paid_cents"])

    def so_far(year: int, lag: int) -> str:
        return str(sum(cells[year, each] for each in range(lag + 1))) if (year, lag) in cells else ""

    return [{"loss_year": str(year)} | {str(lag): so_far(year, lag) for _, lag in cells}
            for year in sorted({year for year, _ in cells})]


original, corrected = (sorted(read(f"{folder}/*"), key=lambda row: int(row["txn_id"]))
                       for folder in ["original", "claims"])

motor = [row for row in original if row["line"] == "motor" and row["loss_date"].startswith("2024")]
assert read("largest.csv") == [{name: row[name] for name in ["txn_id", "paid_cents"]}
                               for row in sorted(motor, key=lambda row: -int(row["paid_cents"]))[:10]]
assert read("policy.csv") == [row for row in original if row["policy_id"] == "P0618033989"]

ceded: Counter[str] = Counter()
by_claim: Counter[str] = Counter()
for row in original:
    ceded[row["region"]] += int(row["paid_cents"]) * {"motor": 25, "liability": 40}.get(row["line"], 0)
    by_claim[row["claim_id"]] += int(row["paid_cents"])
assert (sorted((row["region"], Decimal(row["ceded_cents"])) for row in read("ceded.csv"))
        == sorted((region, Decimal(hundredths) / 100) for region, hundredths in ceded.items()))

assert read("triangle.csv") == triangle(original, "2024-12-31")

costs = np.sort(list(by_claim.values()))
years = [random.choice(costs, claims).sum()
         for random in map(np.random.default_rng, range(20)) for claims in random.poisson(50, 1000)]
assert f"one year in 200: {np.quantile(years, 0.995)}" in Path("printed").read_text().splitlines()

assert read("changed.csv") == [original[0] | {"paid_cents": "21504"}]
assert read("latest.csv") == triangle(corrected, "2025-12-31") != triangle(original, "2025-12-31")

printed = Path("printed").read_text()
if Path("q4.job").exists():
    assert "coefficients: [ 7.  -0.5  0.3  0.2  0. ]" in printed and "1000 scenarios; " in printed
