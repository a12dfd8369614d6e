"""The steps that drive the cluster, from a machine that has no peers."""

import json
import signal
import subprocess
import time
from argparse import Namespace
from typing import Any

from harness.tools import output_of

from . import layout, machine

FOUNDER = "founder"
GATHERING_SECONDS = 180
PARITY_SECONDS = 600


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


def await_everyone(options: Namespace, lost: int = 0) -> None:
    deadline = time.monotonic() + GATHERING_SECONDS
    while (now := status(options))["peers_present"] < layout.peer_count(options) - lost or now["missing_seats"]:
        if time.monotonic() > deadline:
            raise SystemExit(f"only {now['peers_present']} peers are present")
        time.sleep(1)


def retire_founder(options: Namespace, lost: int = 0) -> None:
    await_everyone(options, lost)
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


def explain(options: Namespace, job: object) -> Any:
    return json.loads(layout.ask(options, "--timeout", GATHERING_SECONDS, "job", "explain", job, "--json"))


def risk(options: Namespace, source: str, output: str, *more: object) -> dict[str, Any]:
    """The job's report, with the time that its command took. A job that outlasts the limit is cancelled."""
    words = ["run", "risk", "--input", source, "--output", output, "--replace", "--json", *map(str, more)]
    start = time.time()
    with (options.records / "jobs.log").open("a") as log:
        try:
            command = [*layout.as_admin(options), *words]
            report = json.loads(subprocess.check_output(command, stderr=log, timeout=options.limit))
        except subprocess.TimeoutExpired:
            patiently = ("--timeout", round(options.limit), "job")
            jobs = json.loads(layout.ask(options, *patiently, "list", "--json"))
            report = next(job for job in jobs if job["output"] == output) | {"state": "stalled"}
            print(layout.ask(options, *patiently, "explain", report["id"]), file=log)
            layout.ask(options, *patiently, "cancel", report["id"])
    return dict(report, start=start, client_seconds=time.time() - start)
