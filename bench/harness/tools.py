"""The programs that the benchmarks drive."""

import functools
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CACHE = ROOT / "target" / "bench"


def output_of(*command: object) -> str:
    """Runs a command and returns what it printed. If it fails, its messages are shown."""
    done = subprocess.run([str(word) for word in command], capture_output=True, errors="replace", check=False)
    if done.returncode != 0:
        raise SystemExit(f"{' '.join(map(str, command))[-500:]} exited {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout


def deskfarm(*words: object) -> str:
    return output_of(ROOT / "deskfarm", *words)


@functools.cache
def java() -> Path:
    home = output_of("bash", "-c", 'source "$0" && printf %s "$JAVA_HOME"', ROOT / "tools" / "find-java.sh")
    return Path(home) / "bin" / "java"


def wait_until(ready: Callable[[], bool], seconds: float, trouble: Callable[[], str]) -> None:
    deadline = time.monotonic() + seconds
    while not ready():
        if time.monotonic() > deadline:
            raise SystemExit(f"Gave up after {seconds} s: {trouble()}")
        time.sleep(0.2)


def cpu_seconds(groups: set[str] | None = None) -> float:
    """What these process groups, or else all processes, have used, with the children that they reaped."""
    ticks = 0
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(")")[2].split()
        except OSError:
            continue
        if groups is None or fields[2] in groups:
            ticks += sum(map(int, fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")
