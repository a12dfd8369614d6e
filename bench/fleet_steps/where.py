"""Where a run's time went: by the job's own account, beside what the machines measured and the limit."""

import json
from argparse import Namespace
from collections import Counter
from datetime import datetime
from typing import Any

from . import layout, meter, sizes, table, wire

# The least that the job's rows were seen to cost, on a quick core. See journal/where-the-time-goes.md.
FLOOR_CPU_SECONDS_PER_GB = 0.92
# What is stored of each byte of its output.
PACKED_SHARE = 0.35

Run = dict[str, Any]


def measured(run: Run, samples: list[meter.Sample], leaders: list[str]) -> Run:
    """What the machines did in each phase, until 90% of the PCs had finished it."""
    if run["state"] != "committed":
        return {}
    submitted = datetime.fromisoformat(run["submitted"]).timestamp()
    maps_done = submitted + run["maps_done_seconds"]
    ninety = {phase["name"]: submitted + phase["ninety_seconds"] for phase in run["explained"].get("phases", [])}
    # A build that gives no phases is measured to their ends.
    ends = {"map": maps_done, "reduce": submitted + run["seconds"]} | ninety
    spans = {"map": (submitted, ends["map"]), "reduce": (min(maps_done, ends["reduce"]), ends["reduce"])}
    in_maps = meter.between(samples, submitted, maps_done)
    ran, queued = (sum(in_maps[f"{name} {leader}"] for leader in set(leaders)) for name in ("loop", "queued"))
    return {
        "cores": {name: shares(meter.between(samples, *span)) for name, span in spans.items()},
        "leader_thread": {"running": ran / run["maps_done_seconds"], "queued": queued / run["maps_done_seconds"]},
        "leader_ms_per_map": 1000 * ran / run["maps"],
    }


def shares(used: Counter[str]) -> dict[str, float]:
    kernel = max(0, used["machine"] - used["workers"] - used["peers"])
    parts = {name: used[name] for name in ("workers", "peers", "disk_wait", "stolen", "idle")} | {"kernel": kernel}
    return {name: part / (sum(parts.values()) or 1) for name, part in parts.items()}


def limits(options: Namespace, run: Run) -> dict[str, float]:
    """The least seconds that each resource allows.

    Runs and output are written three times and sent twice, and runs once more, to their reduces.
    """
    size, shuffle, output = sizes.BEDS[options.bed], run["shuffle_bytes"], PACKED_SHARE * run["output_bytes"]
    sent, written, found = 3 * shuffle + 2 * output, 3 * (shuffle + output), {}
    for file in options.records.rglob(wire.FILE):
        prices = json.loads(file.read_text())
        seconds = FLOOR_CPU_SECONDS_PER_GB * run["input_bytes"] + prices["cpu_seconds_per_gb"] * sent
        found["cores"] = seconds / 1e9 / prices["cores"]
    if size.disk_bytes_per_second:
        found["disks"] = written / size.disk_bytes_per_second / run["machines"]
    if size.port_bits_per_second:
        found["ports"] = 8 * sent / size.port_bits_per_second / run["machines"]
    return found


def show(options: Namespace) -> None:
    runs = [run for run in layout.notes(options.records, "runs.jsonl") if "cores" in run]
    columns = [column(options, run) for run in runs if not options.runs or run["run"] in options.runs]
    print(table.line(["", *(each.pop("") for each in columns)]))
    print(table.line(["---"] * (1 + len(columns))))
    for name in dict.fromkeys(name for each in sorted(columns, key=len, reverse=True) for name in each):
        print(table.line([name, *(each.get(name, "") for each in columns)]))


def column(options: Namespace, run: Run) -> dict[str, str]:
    least = limits(options, run)
    cells = {
        "": f"{run['build']}, {run['run']}",
        "Seconds": f"{run['client_seconds']:.1f}",
        "The limit": ", ".join(f"{name} {seconds:.1f}" for name, seconds in least.items()),
        "Over the limit": f"{run['client_seconds'] / max(least.values()):.1f}" if least else "",
        "Maps done; committed": table.figures([run["maps_done_seconds"], run["seconds"]]),
        "The leader's thread in the maps, %": percents(run["leader_thread"]),
        "Its ms for each map": f"{run['leader_ms_per_map']:.2f}",
    }
    for name, used in run["cores"].items():
        cells[f"{name}: cores, %"] = percents(used)
    for phase in run["explained"].get("phases", []):
        name, spent = phase["name"], dict(phase["shares"])
        waits = spent.pop("waiting_for")
        marks = (phase[f"{mark}_seconds"] for mark in ("half", "ninety", "last"))
        cells[f"{name}: half of the PCs, 90%, the last"] = table.figures(marks)
        cells[f"{name}: slots, %"] = percents(spent)
        cells[f"{name}: waiting for, %"] = percents(waits)
        reasons = Counter(each["reason"] for each in phase["last"])
        cells[f"{name}: why the last were last"] = ", ".join(f"{why} {count}" for why, count in reasons.most_common())
    return cells


def percents(parts: dict[str, float]) -> str:
    return ", ".join(f"{name} {100 * part:.0f}" for name, part in parts.items())
