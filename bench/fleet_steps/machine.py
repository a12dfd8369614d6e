"""One machine's peers: installed as an IT lead would, then started and stopped."""

import os
import re
import signal
import time
from argparse import Namespace
from pathlib import Path

from harness.storm import NOTICE_SECONDS, Storm
from harness.tools import output_of

from . import layout
from .process import Process

FIRST_PORT = 7421
SIGNALS = {"leave": signal.SIGTERM, "crash": signal.SIGKILL, "sleep": signal.SIGSTOP, "wake": signal.SIGCONT}


def process(options: Namespace, name: object) -> Process:
    return Process(options.folder / f"{name}.pid")


def launch(options: Namespace, name: object) -> None:
    command = [layout.program(options), "peer", "run", "--folder", options.folder / str(name)]
    process(options, name).start(command, options.records / f"{name}.log")


def start(options: Namespace) -> None:
    options.folder.mkdir(parents=True, exist_ok=True)
    if process(options, "storm").pid():
        process(options, "storm").signal(signal.SIGKILL)
        # Or a peer that has just been given notice would pass for one that is running.
        time.sleep(NOTICE_SECONDS + 1)
    for peer in layout.own_peers(options):
        if not (options.folder / str(peer) / "credentials.pem").exists():
            enrol(options, peer)
            os.sync()
    for peer in layout.own_peers(options):
        process(options, peer).signal(signal.SIGCONT)
        launch(options, peer)


def stop(options: Namespace) -> None:
    for name in ("storm", *layout.own_peers(options)):
        process(options, name).signal(signal.SIGKILL)


def enrol(options: Namespace, peer: int) -> None:
    folder = options.folder / str(peer)
    floor = layout.floors(options)[options.host]
    switch = f"{floor}-{layout.own_peers(options).start // options.peers_per_switch}"
    output_of(
        *(layout.program(options), "peer", "join", options.token.read_text().strip(), "--desktop", "--no-owner"),
        *("--folder", folder, "--name", peer, "--host", options.host, "--port", FIRST_PORT + peer),
        *("--floor", floor, "--switch", switch, "--disk", options.disk, "--slots", options.slots, "--timeout", 120),
    )
    # Unlike PCs, these peers share a machine and its small disk.
    configure(folder, machine=options.host, disk_reserve_bytes=200_000_000, trunk_bits_per_second=round(options.trunk))


def configure(folder: Path, **changes: object) -> None:
    settings = (folder / "peer.properties").read_text()
    for key, value in changes.items():
        settings = re.sub(rf"(?m)^{key} ?=.*", f"{key} = {value}", settings)
    (folder / "peer.properties").write_text(settings)


def storm(options: Namespace) -> None:
    """Every machine works the same storm out from the seed, and keeps to it by its own clock."""
    if os.getpgrp() != os.getpid():
        os.setsid()
    process(options, "storm").adopt(os.getpid())
    everyone = Storm(layout.peer_count(options), options.span, options.seed).with_deadlines()
    own = layout.own_peers(options)
    events = [(at, peer, event) for at, peer, event in everyone if peer in own]
    if time.time() > options.at:
        raise SystemExit("the storm's start has passed")
    for at, peer, event in sorted(events):
        time.sleep(max(0, options.at + at - time.time()))
        if event == "join":
            launch(options, peer)
        else:
            process(options, peer).signal(SIGNALS[event])
        layout.note(options.records / "storm.jsonl", {"time": time.time(), "peer": peer, "event": event})
