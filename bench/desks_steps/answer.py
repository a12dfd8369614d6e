"""Checks every line of an answer against bench/RiskDigest.java, with the work spread over the PCs."""

import json
import subprocess
import time
from pathlib import Path

from fleet_steps import layout
from fleet_steps.answer import totals
from harness.tools import ROOT, java, output_of

from .desk import Desk
from .holdings import Holdings

PORT = 7401
NEARLY_NONE = 0.2


def digester(desk: Desk) -> list[str]:
    jars = f"{desk.options.package}/lib/examples.jar:{desk.options.package}/api/*"
    return [str(java()), "-XX:+UseParallelGC", "-Xmx4g", "-cp", jars, str(ROOT / "bench" / "RiskDigest.java")]


def claims_bytes(desk: Desk) -> int:
    return round(float(desk.options.gb) * 1000) * 10**6


def expected_file(desk: Desk) -> Path:
    return desk.root / f"expected-{claims_bytes(desk)}.json"


def expect(desk: Desk) -> None:
    """Works the digest out, once for each size."""
    if desk.steps.on_client(expected_file(desk).exists):
        return
    began = time.time()
    words = ("claims", claims_bytes(desk), 1, PORT, desk.index, *desk.pcs)
    if shares := desk.steps.on_pcs(lambda: output_of(*digester(desk), *words)):
        expected_file(desk).write_text(json.dumps(totals(shares)))
        print(f"the answer has {totals(shares)[0]} lines, worked out in {time.time() - began:.0f} s", flush=True)


def readers(desk: Desk, before: Holdings, after: Holdings) -> list[int]:
    """The trunk is still capped, so an answer that only one floor has is read there."""
    near = [pcs for pcs in desk.by_floor if after.share_missing_from(pcs, besides=before.sizes) < NEARLY_NONE]
    return sorted(pc for pcs in near or desk.by_floor for pc in pcs)


def is_right(desk: Desk, output: str, pcs: list[int]) -> bool:
    listing = desk.steps.on_client(lambda: json.loads(layout.ask(desk.options, "ls", output, "--json")))
    parts = [entry["path"] for entry in listing if entry["name"].startswith("part-")]
    own = parts[pcs.index(desk.index) :: len(pcs)] if desk.index in pcs else []
    shares = desk.steps.on_pcs(lambda: digest(desk, own))
    return bool(desk.steps.on_client(lambda: totals(shares) == json.loads(expected_file(desk).read_text())))


def digest(desk: Desk, parts: list[str]) -> str:
    if not parts:
        return "0 0"
    with subprocess.Popen([*layout.as_admin(desk.options), "cat", *parts], stdout=subprocess.PIPE) as cat:
        printed = subprocess.check_output([*digester(desk), "lines"], stdin=cat.stdout, text=True)
    if cat.returncode != 0:
        raise SystemExit("the answer can't be read")
    return printed
