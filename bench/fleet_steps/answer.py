"""Checks an answer that is too large to compare whole: by its totals, and by a sample of its lines."""

import hashlib
import json
import subprocess
import tempfile
from argparse import Namespace
from pathlib import Path

from harness import oracle
from harness.tools import ROOT, java, output_of

# What `expect` prints for the three beds at full size, which takes it 10 CPU s for each GB.
EXPECTED = ROOT / "bench/fleet-expected.json"


def with_generator(options: Namespace, source: Path) -> list[str]:
    """The words that run a Java program which uses the claims' generator."""
    jars = f"{options.package}/lib/examples.jar:{options.package}/api/*"
    return [str(java()), "-cp", jars, str(source)]


def adder(options: Namespace) -> list[str]:
    return with_generator(options, ROOT / "bench/FleetTotals.java")


def totals(lines: list[str]) -> list[int]:
    return [sum(map(int, column)) % 2**64 for column in zip(*(line.split() for line in lines))]


def expect(options: Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="deskfarm-sample-") as temporary:
        sums = output_of(*adder(options), "claims", round(options.gb * 1000) * 10**6, 1, temporary)
        oracle.write(oracle.risk_sql(Path(temporary)), Path(temporary, "answer"))
        lines = [line for part in Path(temporary, "answer").iterdir() for line in part.read_text().splitlines()]
    print(json.dumps({f"{options.gb:g}": summary([sums], lines)}))


def summary(sums: list[str], sample: list[str]) -> dict[str, object]:
    digest = hashlib.sha256("\n".join(sorted(sample)).encode()).hexdigest()
    return {"totals": totals(sums), "sampled_lines": len(sample), "sample_sha256": digest}


def expected(options: Namespace) -> object:
    known = json.loads((options.expected or EXPECTED).read_text())
    if f"{options.gb:g}" not in known:
        raise SystemExit(f"the answer for {options.gb:g} GB is not known: give `expect`'s output as --expected")
    return known[f"{options.gb:g}"]


def add_up(options: Namespace, reader: list[object]) -> list[str]:
    """The sampled lines among those that the command prints, and then their totals."""
    with subprocess.Popen(list(map(str, reader)), stdout=subprocess.PIPE) as cat:
        printed = subprocess.check_output([*adder(options), "answer"], stdin=cat.stdout, text=True)
    if cat.returncode != 0:
        raise SystemExit("the answer can't be read")
    return printed.splitlines()


def is_right(options: Namespace, shares: list[list[str]]) -> bool:
    sample = [line for share in shares for line in share[:-1]]
    return summary([share[-1] for share in shares], sample) == expected(options)
