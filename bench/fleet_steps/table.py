"""Joins the client's runs to what the machines recorded meanwhile."""

from argparse import Namespace
from typing import Any

from . import layout


def show(options: Namespace) -> None:
    samples = layout.notes(options.records, "meter.jsonl")
    checks = {each["run"]: "right" if each["right"] else "WRONG" for each in layout.notes(options.records, "checks.*")}
    rows = []
    for run in layout.notes(options.records, "runs.jsonl"):
        during = [each for each in samples if run["start"] < each["time"] and each["since"] < run["end"]]
        rows.append(row(run, during) | {"Answer": checks.get(run["run"], "unchecked")})
    for cells in (list(rows[0]), ["---"] * len(rows[0]), *(each.values() for each in rows)):
        print(f"| {' | '.join(map(str, cells))} |")


def row(run: dict[str, Any], samples: list[dict[str, float]]) -> dict[str, object]:
    def total(prefix: str) -> float:
        return sum(count for sample in samples for name, count in sample.items() if name.startswith(prefix))

    leader = [sample for sample in samples if f"cpu {run['leader']}" in sample]
    cores = max((each[f"cpu {run['leader']}"] / (each["time"] - each["since"]) for each in leader), default=0)
    memory = max((each.get(f"memory {run['leader']}", 0) for each in leader), default=0)
    gb = run["input_bytes"] / 1e9
    return {
        "Run": run["run"],
        "Seconds": f"{run['seconds']:.1f}",
        "Maps done": f"{run['maps_done_seconds']:.1f}",
        "CPU s/GB: workers, peers, machines": ", ".join(
            f"{total(name) / gb:.1f}" for name in ("workers", "cpu ", "machine")
        ),
        "New connections": round(total("connections") / 2),
        "GB: shuffle, across, repair": ", ".join(
            f"{size / 1e9:.1f}" for size in (run["shuffle_bytes"], total("across"), run["repair_bytes"])
        ),
        "Maps re-run": run["finished_maps_rerun"],
        "Leader changes": run["leader_changes"],
        "Last leader: peak cores, MB": f"{cores:.2f}, {memory}",
        "Present at the end": run["present"],
    }
