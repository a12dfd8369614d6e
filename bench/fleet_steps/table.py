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

    def total(name: str) -> float:
        return sum(sample.get(name, 0) for sample in samples)

    return {
        "cpu": [total(name) for name in ("workers", "peers", "machine")],
        "connections": round(total("connections") / 2),
        "across_bytes": total("across"),
        "leader_mb": max((each.get(f"memory {leader}", 0) for each in samples), default=0),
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
        "Last leader's MB": run.get("leader_mb", ""),
        "Departures": run.get("departures", ""),
        "Errors logged; halts": f"{run['errors']}; {run['halts']}" if "errors" in run else "",
        "Machines": run["machines"],
        "Answer": run.get("answer", f"digest {run.get('output_digest')}"[:15]),
        "Small jobs: alone; beside": "; ".join(figures(run[key]) for key in run if key.startswith("small_")),
    }


def figures(values: Iterable[float]) -> str:
    return ", ".join(f"{value:.1f}" for value in values)
