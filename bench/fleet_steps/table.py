"""Prints the client's records of the runs."""

from argparse import Namespace
from collections.abc import Iterable
from typing import Any

from . import layout


def show(options: Namespace) -> None:
    rows = [row(run) for run in layout.notes(options.records, "runs.jsonl")]
    for cells in (list(rows[0]), ["---"] * len(rows[0]), *(each.values() for each in rows)):
        print(line(cells))


def line(cells: Iterable[object]) -> str:
    return f"| {' | '.join(map(str, cells))} |"


def usage(samples: list[dict[str, float]], leader: str) -> dict[str, Any]:
    """Adds up what the machines measured during a run."""

    def total(prefix: str) -> float:
        return sum(count for sample in samples for name, count in sample.items() if name.startswith(prefix))

    own = [sample for sample in samples if f"cpu {leader}" in sample]
    return {
        "cpu": [total(name) for name in ("workers", "cpu ", "machine")],
        "connections": round(total("connections") / 2),
        "across_bytes": total("across"),
        "leader_cores": max((each[f"cpu {leader}"] / (each["time"] - each["since"]) for each in own), default=0),
        "leader_mb": max((each.get(f"memory {leader}", 0) for each in own), default=0),
    }


def row(run: dict[str, Any]) -> dict[str, object]:
    """A rival's run has only a time and an answer. Small jobs' usage covers several big ones, so it is left out."""
    metered = "cpu" in run and "small_beside" not in run
    sizes = [run[f"{name}_bytes"] / 1e9 for name in ("shuffle", "across", "repair") if metered]
    return {
        "Build": run["build"],
        "Run": run["run"],
        "Seconds": f"{run['client_seconds']:.1f}" if run["state"] == "committed" else run["state"],
        "Maps done": run.get("maps_done_seconds", ""),
        "CPU s/GB: workers, peers, machines": figures(1e9 * cpu / run["input_bytes"] for cpu in run["cpu"])
        if metered
        else "",
        "New connections": run["connections"] if metered else "",
        "GB: shuffle, across, repair": figures(sizes),
        "Maps; run again": f"{run['maps']}; {run['finished_maps_rerun']}" if "maps" in run else "",
        "Leader changes": run.get("leader_changes", ""),
        "Last leader: peak cores, MB": f"{run['leader_cores']:.2f}, {run['leader_mb']}" if metered else "",
        "Machines": run["machines"],
        "Answer": run.get("answer", f"digest {run.get('output_digest')}"[:15]),
        "Small jobs: alone; beside": "; ".join(figures(run[key]) for key in run if key.startswith("small_")),
    }


def figures(values: Iterable[float]) -> str:
    return ", ".join(f"{value:.1f}" for value in values)
