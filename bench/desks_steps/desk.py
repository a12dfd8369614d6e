"""One machine's part in the bed: its builds, its stores, and the copy of a store that is in use."""

import contextlib
import os
import shutil
import signal
import time
from argparse import Namespace
from collections.abc import Iterator
from pathlib import Path

from fleet_steps import client, layout, machine, process
from fleet_steps.lockstep import Lockstep
from harness.storm import NOTICE_SECONDS
from harness.tools import output_of, wait_until

# The office has 20 Gb/s for 4,000 PCs.
TRUNK_BITS_PER_PC = 5e6
PORT_BITS = 1e9


class Desk:
    def __init__(self, options: Namespace) -> None:
        self.floors = layout.floors(options)
        self.pcs = list(self.floors)
        self.index = self.pcs.index(options.host) if options.host in self.floors else -1
        self.by_floor = [{pc for pc, name in enumerate(self.pcs) if self.floors[name] == floor} for floor in "01"]
        self.trunk = TRUNK_BITS_PER_PC * len(self.pcs)
        self.root: Path = options.folder
        self.records: Path = options.records
        self.live = self.root / "live"
        self.peer = self.live / str(self.index)
        # As the Fleet's steps expect them.
        self.options = Namespace(**vars(options) | {"folder": self.live, "gb": options.gb_each * len(self.pcs)})
        self.options.token, self.options.trunk = self.root / "token", self.trunk
        self.steps = Lockstep(options.host, options.client, self.pcs)
        signal.signal(signal.SIGTERM, signal.default_int_handler)

    @contextlib.contextmanager
    def using(self, build: str, store: str | None, name: str) -> Iterator[None]:
        """Works on a copy of the store, or on empty disks. Logs are kept under the name."""
        self.options.records = self.records / name
        try:
            self.steps.everywhere(lambda: self._prepare(build, store))
            yield
        finally:
            self.stop()

    def _prepare(self, build: str, store: str | None) -> None:
        self.options.records.mkdir(parents=True, exist_ok=True)
        installed = self.options.installed or self.root / "builds"
        self.options.package = machine.install(self.options.builds, build, installed)
        self.stop()
        shutil.rmtree(self.live, ignore_errors=True)
        if store is None:
            self.live.mkdir(parents=True)
        elif (self.root / "stores" / store).exists():
            shutil.copytree(self.root / "stores" / store, self.live, copy_function=link_or_copy)
        else:
            raise SystemExit(f"no store named {store} has been loaded")

    def keep_as(self, store: str) -> None:
        self.stop()
        kept = self.root / "stores" / store
        shutil.rmtree(kept, ignore_errors=True)
        kept.parent.mkdir(exist_ok=True)
        self.live.rename(kept)

    def start_everyone(self, port_bits: float, trunk_bits: float) -> None:
        speeds = {"port_bits_per_second": round(port_bits), "trunk_bits_per_second": round(trunk_bits)}
        self.steps.on_pcs(lambda: machine.configure(self.peer, **speeds))
        self.steps.on_pcs(lambda: machine.launch(self.options, self.index))
        self.steps.on_client(lambda: client.await_everyone(self.options))

    def process(self) -> process.Process:
        return machine.process(self.options, client.FOUNDER if self.steps.is_client else self.index)

    def leave(self, with_notice: bool) -> None:
        if with_notice:
            self.process().signal(signal.SIGTERM)
            time.sleep(NOTICE_SECONDS)
        self.stop()

    def stop(self) -> None:
        if pid := self.process().pid() or 0:
            self.process().signal(signal.SIGKILL)
            wait_until(lambda: not process.started(pid), 60, lambda: "the peer would not end")

    def objects(self) -> dict[str, int]:
        sizes = {}
        for file in (self.peer / "store" / "objects").iterdir():
            with contextlib.suppress(FileNotFoundError):
                sizes[file.name] = file.stat().st_size
        return sizes

    def drop_page_cache(self) -> None:
        """Of the stored objects alone, so that it harms nothing else on this machine."""
        output_of("sync", "--file-system", self.peer)
        for name in self.objects():
            with contextlib.suppress(FileNotFoundError), (self.peer / "store" / "objects" / name).open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def link_or_copy(source: str, target: str) -> None:
    """Objects never change, so copies of a store can share them."""
    if Path(source).parent.name == "objects":
        os.link(source, target)
    else:
        shutil.copy2(source, target)
