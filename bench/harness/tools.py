"""The programs that the benchmarks drive."""

import functools
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CACHE = ROOT / "target" / "bench"


def output_of(*command: object) -> str:
    """Runs a command and returns what it printed. If it fails, its messages are shown."""
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise SystemExit(f"{' '.join(map(str, command))} exited {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout


def deskfarm(*words: object) -> str:
    return output_of(ROOT / "deskfarm", *words)


@functools.cache
def java() -> Path:
    home = output_of("bash", "-c", 'source "$0" && printf %s "$JAVA_HOME"', ROOT / "tools" / "find-java.sh")
    return Path(home) / "bin" / "java"
