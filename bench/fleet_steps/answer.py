"""Checks an answer that is too large to compare whole: by its totals, and by a sample of its lines."""

import json
import subprocess
import tempfile
from argparse import Namespace
from pathlib import Path

from harness import oracle
from harness.tools import ROOT, java, output_of

from . import client, layout


def adder(options: Namespace) -> list[str]:
    jars = f"{options.package}/lib/examples.jar:{options.package}/api/*"
    return [str(java()), "-cp", jars, str(ROOT / "bench" / "FleetTotals.java")]


def totals(lines: list[str]) -> list[int]:
    return [sum(map(int, column)) % 2**64 for column in zip(*(line.split() for line in lines))]


def expect(options: Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="deskfarm-sample-") as temporary:
        sums = output_of(*adder(options), "claims", round(options.gb * 1000) * 10**6, 1, temporary)
        oracle.write(oracle.risk_sql(Path(temporary)), Path(temporary, "answer"))
        lines = [line for part in Path(temporary, "answer").iterdir() for line in part.read_text().splitlines()]
    print(json.dumps({"totals": totals([sums]), "sample": sorted(lines)}))


def parts(options: Namespace) -> range:
    return range(round(client.REDUCERS_PER_GB * options.gb))


def read(options: Namespace, share: range) -> list[str]:
    files = [f"/{options.name}/part-{part:05}" for part in share]
    with subprocess.Popen([*layout.as_admin(options), "cat", *files], stdout=subprocess.PIPE) as cat:
        printed = subprocess.check_output([*adder(options), "answer"], stdin=cat.stdout, text=True)
    if cat.returncode != 0:
        raise SystemExit("the answer can't be read")
    return printed.splitlines()


def add_up(options: Namespace) -> None:
    """One reader would take minutes, so each machine reads a share of the parts."""
    machines = list(layout.floors(options))
    if share := parts(options)[machines.index(options.host) :: len(machines)]:
        *sample, sums = read(options, share)
        record = {"run": options.name, "parts": list(share), "sums": sums, "sample": sample}
        layout.note(options.records / "shares.jsonl", record)


def check(options: Namespace) -> None:
    shares = [each for each in layout.notes(options.records, "shares.jsonl") if each["run"] == options.name]
    if sorted(part for each in shares for part in each["parts"]) != list(parts(options)):
        raise SystemExit(f"the records don't have each part of {options.name} once")
    sample = sorted(line for each in shares for line in each["sample"])
    sums = totals([each["sums"] for each in shares])
    right = {"totals": sums, "sample": sample} == json.loads(options.expected.read_text())
    layout.note(options.records / "checks.jsonl", {"run": options.name, "right": right})
    if not right:
        raise SystemExit(f"{options.name} gave a wrong answer: totals {sums}, {len(sample)} sampled lines")
    print(f"{options.name} is right: {sums[0]} rows, {len(sample)} sampled lines")
