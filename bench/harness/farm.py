"""A local deskfarm cluster whose peers each have their own cores."""

import collections
import contextlib
import json
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from . import oracle
from .office import pinned
from .tools import ROOT, cpu_seconds, deskfarm, output_of

LONGEST_WAIT_FOR_PARITY = 600


class Farm:
    def __init__(
        self,
        folder: Path,
        peers: int,
        slots: int,
        tuning: dict[str, object] | None = None,
        client_cores: list[int] | None = None,
        places: tuple[object, ...] = (),
    ) -> None:
        self.places = places
        self.folder = folder
        self.peers = peers
        self.slots = slots
        self.tuning = tuning or {}
        self.client_prefix = pinned(client_cores) if client_cores else []

    def __enter__(self) -> "Farm":
        cores = sorted(os.sched_getaffinity(0))
        lines = ["version=1\n"]
        for peer in range(self.peers):
            own = (cores[(peer * self.slots + slot) % len(cores)] for slot in range(self.slots))
            lines.append(f"{peer}.prefix=taskset -c {','.join(map(str, own))}\n")
        lines += [f"{key}={value}\n" for key, value in self.tuning.items()]
        self.folder.mkdir(exist_ok=True)
        (self.folder / "tuning.properties").write_text("".join(lines))
        self.up()
        return self

    def up(self) -> None:
        deskfarm("local", "up", self.folder, "--peers", self.peers, "--slots", self.slots, *self.places)

    def restart(self, **tuning: object) -> None:
        self.__exit__()
        self.tuning |= tuning
        self.__enter__()

    def __exit__(self, *_: object) -> None:
        deskfarm("local", "down", self.folder)

    def command(self, *words: object) -> list[str]:
        return [*self.client_prefix, *map(str, (ROOT / "deskfarm", "--profile", self.folder / "profile", *words))]

    def __call__(self, *words: object) -> str:
        return output_of(*self.command(*words))

    def put(self, local: Path, remote: str) -> tuple[float, float]:
        """Returns the seconds that the put took, and those that its parity took afterwards."""
        start = time.monotonic()
        self("put", local, remote)
        acknowledged = time.monotonic()
        return acknowledged - start, self.protect(remote)

    def protect(self, remote: str) -> float:
        """Waits for parity and extra copies, and returns how long they took."""
        start = time.monotonic()
        while json.loads(self("fsck", remote, "--quick", "--json"))["unprotected"] > 0:
            if time.monotonic() - start > LONGEST_WAIT_FOR_PARITY:
                break
            time.sleep(2)
        return time.monotonic() - start

    def remove(self, remote: str) -> None:
        self("rm", "-r", remote)
        self("trash", "empty")

    def seconds(self, *words: object) -> float:
        """Runs a job, and returns its time from submit to commit."""
        return float(json.loads(self(*words, "--json"))["seconds"])

    def job(self, *words: object) -> dict[str, Any]:
        """Runs a job, and returns its report with the CPU seconds of peers and tasks, and of the peers alone."""
        file = self.folder / "report.json"
        before, peers_before = self.cpu_seconds(), self.peer_cpu_seconds()
        self(*words, "--report", file)
        return {
            **json.loads(file.read_text()),
            "cpu_seconds": self.cpu_seconds() - before,
            "peer_cpu_seconds": self.peer_cpu_seconds() - peers_before,
        }

    def fingerprint(self, remote: str, via: Path | None = None) -> str:
        local = (via or self.folder) / f"answer-{Path(remote).name}"
        self("get", remote, local)
        try:
            return oracle.of_files(local / "part-*")
        finally:
            shutil.rmtree(local)

    def stored_bytes(self) -> int:
        return sum(size for _, size in self._files("store/**/*"))

    def one_copy_bytes(self) -> int:
        """The packed size of all that is stored. Parity is left out, known by its having fewer than three copies."""
        objects = collections.Counter(self._files("store/objects/*"))
        return sum(size for (_, size), copies in objects.items() if copies >= 3)

    def _files(self, pattern: str) -> Iterator[tuple[str, int]]:
        for file in self.folder.glob(f"peers/*/{pattern}"):
            with contextlib.suppress(FileNotFoundError):
                if file.is_file():
                    yield file.name, file.stat().st_size

    def peer_cpu_seconds(self) -> float:
        stats = (Path("/proc", file.read_text().strip(), "stat") for file in (self.folder / "pids").iterdir())
        fields = (stat.read_text().rpartition(")")[2].split() for stat in stats if stat.exists())
        return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")

    def cpu_seconds(self) -> float:
        return cpu_seconds({file.read_text().strip() for file in (self.folder / "pids").iterdir()})
