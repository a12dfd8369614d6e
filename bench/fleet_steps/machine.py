"""One machine's peers: installed as an IT lead would, then started and stopped."""

import fcntl
import os
import re
import shutil
import signal
import threading
import time
from argparse import Namespace
from pathlib import Path

from harness.storm import NOTICE_SECONDS, Event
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
    for peer in layout.own_peers(options):
        if not (options.folder / str(peer) / "credentials.pem").exists():
            enrol(options, peer)
            os.sync()
    for peer in layout.own_peers(options):
        process(options, peer).signal(signal.SIGCONT)
        launch(options, peer)


def stop(options: Namespace) -> None:
    for peer in layout.own_peers(options):
        process(options, peer).signal(signal.SIGKILL)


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


def play(options: Namespace, events: list[Event], began: float, over: threading.Event) -> None:
    """Plays this machine's share of the events by its own clock, until the job is over."""
    own = layout.own_peers(options)
    for at, peer, event in events:
        if peer in own and not over.wait(began + at - time.time()):
            if event == "join":
                launch(options, peer)
            else:
                process(options, peer).signal(SIGNALS[event])
    if events:
        # Or a peer that has just been given notice would pass for one that is running.
        time.sleep(NOTICE_SECONDS + 1)


def install(builds: Path, build: str, installed: Path) -> Path:
    """Unpacks a package and makes its start-up cache, unless that was done for the same file."""
    archive = next(builds.rglob(f"{build}.tar.gz"), None)
    if archive is None:
        raise SystemExit(f"{builds} has no {build}.tar.gz")
    home, stamp = installed / build, installed / f"{build}.stamp"
    version = f"{archive.stat().st_size} {archive.stat().st_mtime}"
    installed.mkdir(parents=True, exist_ok=True)
    with stamp.open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if stamp.read_text() != version:
            shutil.rmtree(home, ignore_errors=True)
            home.mkdir()
            output_of("tar", "xzf", archive, "-C", home, "--strip-components", 1)
            output_of(home / "bin" / "deskfarm", "--version")
            stamp.write_text(version)
    return home
