"""A local cluster, and a client that stays running and asks it queries."""

import functools
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from .tools import ROOT, cpu_seconds, deskfarm, java, output_of


class Answer(NamedTuple):
    seconds: float
    duckdb_seconds: float
    stages: float
    attempts: float
    shuffled_bytes: float
    share_read: float


@functools.cache
def class_path() -> str:
    """Of all modules and their tests, brought up to date."""
    script = "from recompile import class_path, recompile; recompile(); print('', class_path('cli'), sep='\\n')"
    return output_of("env", "-C", ROOT / "tools", sys.executable, "-c", script).splitlines()[-1]


def sql_times() -> list[object]:
    """The command that runs bench/SqlTimes.java."""
    options = ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-XX:+UseSerialGC"]
    return [java(), *options, "-cp", class_path(), ROOT / "bench/SqlTimes.java"]


@contextmanager
def session(*command: object) -> Iterator["subprocess.Popen[str]"]:
    """In a process group of its own, so that its CPU time can be told."""
    words, pipe = list(map(str, command)), subprocess.PIPE
    with subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True, start_new_session=True) as process:
        yield process


class Analyst:
    def __init__(self, cluster: Path, client: "subprocess.Popen[str]") -> None:
        assert client.stdin and client.stdout
        self._profile = f"--profile={cluster}/profile"
        self._orders, self._replies = client.stdin, client.stdout
        self._groups = {file.read_text().split()[0] for file in (cluster / "pids").iterdir()} | {str(client.pid)}

    def deskfarm(self, *words: object) -> str:
        return deskfarm(self._profile, *words)

    def has(self, name: str) -> bool:
        return f'"/{name}"' in self.deskfarm("ls", "--json")

    def cpu_seconds(self) -> float:
        """Of the peers, their workers and the client."""
        return cpu_seconds(self._groups)

    def ask(self, files: Sequence[Path]) -> float:
        """Starts five a second. Returns the CPU seconds that passed until all had answered."""
        before = self.cpu_seconds()
        print(*files, sep="\t", file=self._orders, flush=True)
        self._replies.readline()
        return self.cpu_seconds() - before

    def check(self, files: Sequence[Path]) -> list[Answer]:
        """Holds the answers to those against DuckDB's."""
        print(file=self._orders, flush=True)
        lines = [self._replies.readline() for _ in files]
        if not all(lines):
            raise SystemExit(f"{files[lines.index('')]} failed")
        return [Answer(*map(float, line.split())) for line in lines]


@contextmanager
def analyst(tables: Path, peers: int, slots: int, kept: Path | None) -> Iterator[Analyst]:
    """DuckDB reads the Parquet files in `tables`. The cluster's folder is deleted, unless it is `kept`."""
    with tempfile.TemporaryDirectory() as scratch:
        cluster = kept or Path(scratch, "cluster")
        deskfarm("local", "up", cluster, "--peers", peers, "--slots", slots)
        try:
            with session(*sql_times(), "time", tables, cluster / "profile") as client:
                started = Analyst(cluster, client)
                Path(scratch, "one.sql").write_text("SELECT 1")
                started.ask([Path(scratch, "one.sql")])
                started.check([Path(scratch, "one.sql")])
                yield started
        finally:
            deskfarm("local", "down", cluster)
