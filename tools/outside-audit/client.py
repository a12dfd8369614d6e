"""The command line, and the record of what it answered."""
import collections
import copy
import json
import os
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Self

UNKNOWN = 3
# The refusals that the manual allows, and how many PCs must have been away during the call.
EXCUSES = {"can't be read now": 1, "left during the put": 3}


def wait_until(seconds: float, condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


@dataclass
class Answer:
    status: int
    out: bytes
    error: str
    start: float
    end: float

    def json(self) -> Any:
        return json.loads(self.out)


@dataclass
class Outage:
    start: float
    peers: set[int]
    lost_disks: set[int]
    end: float = float("inf")


class Client:
    def __init__(self, command: Path, folder: Path, profile: Path):
        self.command, self.folder, self.profile = command, folder, profile
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        self.recoveries: list[float] = []
        self.outages: list[Outage] = []
        self.lock = threading.Lock()
        self.began = time.monotonic()
        folder.mkdir(parents=True)
        self.history = open(folder / "history.txt", "w", buffering=1)

    def now(self) -> float:
        return time.monotonic() - self.began

    def note(self, kind: str, text: object = "") -> None:
        with self.lock:
            self.counts[kind] += 1
            self.history.write(f"{time.strftime('%T')} {self.now():8.2f} {kind}: {text}\n")

    def check(self, promise: str, kept: object, evidence: object) -> bool:
        self.note(f"check {promise}", "kept" if kept else f"VIOLATION {evidence}")
        if not kept:
            self.violations.append(f"{promise}: {evidence}")
            print(f"VIOLATION at {self.now():.0f} s of {promise}: {str(evidence)[:900]}", flush=True)
        return bool(kept)

    def launch(self, *words: object) -> subprocess.Popen[bytes]:
        """Linux shares processors out by session, and each peer has its own. So must each command, or they starve."""
        return subprocess.Popen([str(word) for word in (self.command, *words)], stdin=subprocess.DEVNULL,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True,
                                env={**os.environ, "DESKFARM_PROFILE": str(self.profile)})

    def call(self, *words: object) -> Answer:
        start = self.now()
        process = self.launch(*words)
        try:
            out, error = process.communicate(timeout=400)
        except subprocess.TimeoutExpired:
            process.kill()
            out, error = process.communicate()
            self.check("every command ends", False, words)
        answer = Answer(process.returncode, out, error.decode(errors="replace"), start, self.now())
        self.note(f"call {words[2 if words[0] == '--profile' else 0]} -> {answer.status}",
                  f"from {start:.2f} {self.profile.stem}: {' '.join(map(str, words))} | {len(out)} bytes"
                  f" | {answer.error[-400:]!r}")
        return answer

    def must(self, *words: object) -> Answer:
        answer = self.call(*words)
        self.check("a sound request succeeds", answer.status == 0, f"{words} {answer.error[-600:]}")
        return answer

    def served(self, answer: Answer) -> bool:
        """Whether a sound request succeeded. If it didn't, the faults must explain that."""
        if answer.status:
            recovered = any(answer.start <= each <= answer.end for each in self.recoveries)
            away = {peer for each in self.outages if each.start <= answer.end and answer.start <= each.end
                    for peer in each.peers}
            excused = any(words in answer.error and len(away) >= least for words, least in EXCUSES.items())
            self.check("a sound request fails only for want of PCs, or in a recovery",
                       answer.status == UNKNOWN or recovered or excused, f"{away} were away: {answer.error[-600:]}")
        return answer.status == 0

    def insist(self, *words: object, done_if: str | None = None) -> Answer:
        """Repeats a request until it succeeds, or its refusal shows that an unanswered try had."""
        start, unanswered = self.now(), False
        while True:
            answer = self.call(*words, "--timeout", "30s" if unanswered else "2s")
            answer.start = start
            if unanswered and done_if and done_if in answer.error or self.served(answer):
                return answer
            if not self.check("a request that is repeated gets through", answer.end < start + 200, words):
                return answer
            unanswered |= answer.status == UNKNOWN
            time.sleep(1)

    def interrupt(self, seconds: float, *words: object) -> None:
        self.note("fault a command is killed", words)
        with self.launch(*words) as process:
            time.sleep(seconds)
            process.kill()

    def using(self, profile: Path) -> Self:
        """Another user or cluster, with the same record."""
        other = copy.copy(self)
        other.profile = profile
        return other

    def add_user(self, name: str) -> Self:
        profile = self.profile.with_name(f"{name}.profile")
        self.must("user", "add", name, "--out", profile)
        return self.using(profile)

    def status(self) -> Any:
        answer = self.call("status", "--json")
        return answer.json() if answer.out else {}

    def protected(self) -> bool:
        answer = self.call("fsck", "--quick", "--json")
        return answer.status == 0 and not answer.json()["under_replicated"] and not answer.json()["unprotected"]

    def sum_up(self) -> int:
        """Prints the counts, and returns the exit status."""
        for kind, count in sorted(self.counts.items()):
            print(f"{count:8} {kind}")
        calls = sum(count for kind, count in self.counts.items() if kind.startswith("call"))
        faults = sum(count for kind, count in self.counts.items() if kind.startswith("fault"))
        print(f"{self.now():.0f} s, {calls} calls, {faults} faults, {len(self.violations)} violations")
        return 1 if self.violations else 0
