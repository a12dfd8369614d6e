"""Prints the client's records."""

import json
from argparse import Namespace
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from fleet_steps import layout

from .meter import PERIOD_SECONDS

SAMPLES_PER_ROW = 5


def show(options: Namespace) -> None:
    print(markdown([row(run) for run in layout.notes(options.records, "runs.jsonl")]), end="")


def show_one(run: dict[str, Any], folder: Path) -> None:
    """Also leaves the run's timeline in its folder."""
    print("; ".join(f"{name}: {cell}" for name, cell in row(run).items()), flush=True)
    if "floors" in run:
        samples = json.loads((folder / "samples.json").read_text())
        (folder / "timeline.md").write_text(markdown(timeline(samples, run["floors"])))


def markdown(rows: list[dict[str, object]]) -> str:
    names = list(max(rows, key=len, default={}))
    lines = [names, ["---"] * len(names), *([str(each.get(name, "")) for name in names] for each in rows)]
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def listed(numbers: Iterable[float], digits: int = 1) -> str:
    return ", ".join(f"{number:.{digits}f}" for number in numbers)


def row(run: dict[str, Any]) -> dict[str, object]:
    verdict = {True: "right", False: "WRONG", None: run.get("trouble", "")[-300:]}[run.get("right")]
    if "totals" not in run:
        return {"Run": run["run"], "Answer": verdict}

    def total(name: str, floors: str = "01") -> float:
        return float(sum(pc[name] for pc, floor in zip(run["totals"], run["floors"]) if floor in floors))

    report, whole = run["report"], "roofline" in run
    written = (total("written") - 3 * run["stored_output"]) / report["shuffle_bytes"] if whole else None
    reused = report.get("reused_input_bytes", 0) / report["input_bytes"]
    return {
        "Run": run["run"],
        "Seconds": f"{report['seconds']:.1f}",
        "Roofline": f"{run['roofline']:.0f}" if whole else "",
        "Maps done": f"{report['maps_done_seconds']:.1f}",
        "% of input lacking: floor 0, 1, both": listed(100 * share for share in run.get("lacking", [])),
        "GB across: to floor 0, 1": listed((total("across", floor) / 1e9 for floor in "01"), 2),
        "GB: shuffle, repair": listed(size / 1e9 for size in (report["shuffle_bytes"], run.get("repair_bytes", 0))),
        "Written per byte of shuffle": f"{written:.2f}" if written and not reused else "",
        "CPU s/GB: workers, peers": listed(total(name) * 1e9 / report["input_bytes"] for name in ("workers", "peer")),
        "% reused": f"{100 * reused:.1f}",
        "Maps re-run": report["finished_maps_rerun"],
        "False departures": len(run["false_departures"]),
        "Leader changes": report["leader_changes"],
        "Answer": verdict or f"{report['state']}: {report['failure'] or report['stall'] or 'not checked'}",
    }


def timeline(samples: list[list[dict[str, float]]], floors: list[str]) -> list[dict[str, object]]:
    """Rates for floor 0 and floor 1."""
    rows: list[dict[str, object]] = []
    length = min(map(len, samples))
    for start in range(0, length, SAMPLES_PER_ROW):
        end = min(length, start + SAMPLES_PER_ROW)

        def rates(name: str, unit: float) -> str:
            used = [pc[end - 1][name] - (pc[start - 1][name] if start else 0) for pc in samples]
            sums = (sum(each for each, own in zip(used, floors) if own == floor) for floor in "01")
            return listed((each / unit / (end - start) / PERIOD_SECONDS for each in sums), 0)

        cores = {"Workers' cores": rates("workers", 1), "Peers' cores": rates("peer", 1)}
        traffic = {f"MB/s {name}": rates(name, 1e6) for name in ("read", "written", "across")}
        rows.append({"From": start * PERIOD_SECONDS, **cores, **traffic})
    return rows
