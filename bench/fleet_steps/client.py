"""The steps that drive the cluster, from a machine that has no peers."""

import json
import signal
import time
from argparse import Namespace
from typing import Any

from harness.tools import output_of

from . import layout, machine

FOUNDER = "founder"
MAPS_PER_GB = 45
REDUCERS_PER_GB = 2
GATHERING_SECONDS = 90
PARITY_SECONDS = 600


def invite(options: Namespace) -> None:
    print(token(options), end="")


def token(options: Namespace) -> str:
    """The founder runs here only until the others have joined."""
    if not (options.folder / "admin").exists():
        output_of(
            *(layout.program(options), "cluster", "init", options.folder / "admin", "--no-owner", "--slots", 0),
            *("--folder", options.folder / FOUNDER, "--name", FOUNDER, "--host", options.host),
            *("--floor", next(iter(layout.floors(options).values())), "--switch", FOUNDER, "--disk", "1MB"),
        )
        machine.launch(options, FOUNDER)
    return layout.ask(options, "admin", "invite", "--seats", "--uses", layout.peer_count(options))


def status(options: Namespace) -> Any:
    return json.loads(layout.ask(options, "status", "--json", "--timeout", GATHERING_SECONDS))


def await_everyone(options: Namespace) -> None:
    deadline = time.monotonic() + GATHERING_SECONDS
    while (now := status(options))["peers_present"] < layout.peer_count(options) or now["missing_seats"]:
        if time.monotonic() > deadline:
            raise SystemExit(f"only {now['peers_present']} peers are present")
        time.sleep(1)


def load(options: Namespace) -> None:
    retire_founder(options)
    generate(options)
    await_protection(options)


def retire_founder(options: Namespace) -> None:
    await_everyone(options)
    if machine.process(options, FOUNDER).pid():
        layout.ask(options, "peer", "drain", FOUNDER)
        machine.process(options, FOUNDER).signal(signal.SIGKILL)


def generate(options: Namespace) -> None:
    start = time.time()
    layout.ask(options, "gen", "claims", "/claims", "--remote", "--size", f"{round(options.gb * 1000)}MB", "--seed", 1)
    print(f"generated in {time.time() - start:.1f} s", flush=True)


def await_protection(options: Namespace) -> None:
    stored = time.time()
    while left := json.loads(layout.ask(options, "fsck", "--quick", "--json"))["unprotected"]:
        if time.time() - stored > PARITY_SECONDS:
            break
        time.sleep(3)
    print(f"{left} chunks unprotected {time.time() - stored:.0f} s later", flush=True)


def run(options: Namespace) -> float:
    await_everyone(options)
    time.sleep(max(0, options.at - time.time() - 2))
    before = status(options)
    time.sleep(max(0, options.at - time.time()))
    start = time.time()
    shape = ("--maps", round(MAPS_PER_GB * options.gb), "--reducers", round(REDUCERS_PER_GB * options.gb))
    job = ("run", "risk", "--input", "/claims", "--output", f"/{options.name}", *shape, "--json")
    report = json.loads(layout.ask(options, *job))
    end = time.time()
    after = status(options)
    report |= {"run": options.name, "start": start, "end": end, "leader": after["leader"]}
    report |= {"repair_bytes": after["repair_bytes"] - before["repair_bytes"], "present": after["peers_present"]}
    layout.note(options.records / "runs.jsonl", report)
    print(f"{options.name} took {report['seconds']:.1f} s", flush=True)
    return float(report["seconds"])


def remove(options: Namespace) -> None:
    layout.ask(options, "rm", "-r", f"/{options.name}")
    layout.ask(options, "trash", "empty")
