"""Checks an answer that is too large to compare whole: by its totals, and by a sample of its lines."""

import json
import os
import subprocess
import tempfile
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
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


def add_up(options: Namespace, parts: list[str]) -> list[str]:
    with subprocess.Popen([*layout.as_admin(options), "cat", *parts], stdout=subprocess.PIPE) as cat:
        printed = subprocess.check_output([*adder(options), "answer"], stdin=cat.stdout, text=True)
    if cat.returncode != 0:
        raise SystemExit("the answer can't be read")
    return printed.splitlines()


def check(options: Namespace) -> None:
    parts = [f"/{options.name}/part-{part:05}" for part in range(round(client.REDUCERS_PER_GB * options.gb))]
    readers = min(len(parts), len(os.sched_getaffinity(0)))
    with ThreadPoolExecutor(readers) as pool:
        printed = list(pool.map(lambda first: add_up(options, parts[first::readers]), range(readers)))
    sample = sorted(line for lines in printed for line in lines[:-1])
    sums = totals([lines[-1] for lines in printed])
    right = {"totals": sums, "sample": sample} == json.loads(options.expected.read_text())
    layout.note(options.records / "checks.jsonl", {"run": options.name, "right": right})
    if not right:
        raise SystemExit(f"{options.name} gave a wrong answer: totals {sums}, {len(sample)} sampled lines")
    print(f"{options.name} is right: {sums[0]} rows, {len(sample)} sampled lines")
    layout.ask(options, "rm", "-r", f"/{options.name}")
    layout.ask(options, "trash", "empty")
