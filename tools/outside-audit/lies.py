"""Checks the checker. A sound cluster's answers are doctored, one way at a time, and each lie must be caught."""
import json
import random
import shutil
import time
from pathlib import Path
from typing import Callable

from client import UNKNOWN, Answer, Client
from office import Office
from reruns import judge
from storm import Storm

Words = tuple[str, ...]
Call = Callable[..., Answer]
Lie = Callable[[Call, Words], Answer]


def truth(call: Call, words: Words) -> Answer:
    return call(*words)


def doctored_get(name: str, file: str, change: Callable[[bytes], bytes | None]) -> Lie:
    def lie(call: Call, words: Words) -> Answer:
        answer = call(*words)
        for path in list(Path(words[2]).glob(file)) if words[0] == "get" and words[1].endswith(name) else []:
            content = change(path.read_bytes())
            path.unlink()
            if content is not None:
                path.write_bytes(content)
        return answer
    return lie


def doctored_report(**fields: object) -> Lie:
    def lie(call: Call, words: Words) -> Answer:
        answer = call(*words)
        if words[0] == "run":
            answer.out = json.dumps(answer.json() | fields).encode()
        return answer
    return lie


def still_running(call: Call, words: Words) -> Answer:
    answer = call(*words)
    if words[:2] == ("job", "list"):
        answer.out = json.dumps([job | {"state": "running"} for job in answer.json()]).encode()
    return answer


def both_win(call: Call, words: Words) -> Answer:
    answer = call(*words)
    if words[0] == "put" and "/race" in words[2]:
        answer.status = 0
    return answer


def after_put(status: int, *deed: str) -> Lie:
    """Does something to a keeper's folder, whose put is the only one with a time-out."""
    def lie(call: Call, words: Words) -> Answer:
        answer = call(*words)
        if words[0] == "put" and "--timeout" in words:
            answer.status = status
            if deed:
                call(*(word.format(words[2]) for word in deed))
        return answer
    return lie


def stale_output(call: Call, words: Words) -> Answer:
    answer = call(*words)
    if words[0] == "get" and words[1].endswith("latest") and answer.status == 0:
        first = Path(words[2]).with_name("first-output")
        if not first.exists():
            shutil.copytree(words[2], first)
        shutil.copytree(first, words[2], dirs_exist_ok=True)
    return answer


LIES: list[tuple[str, Lie, str]] = [
    ("a flipped bit", doctored_get("", "table.csv", lambda old: old[:-1] + bytes([old[-1] ^ 1])), "reads back"),
    ("a put that is lost", after_put(0, "rm", "-r", "--purge", "{}"), "answered changes last"),
    ("a refused put that was made", after_put(1), "refused ones leave nothing"),
    ("an unanswered put made in part", after_put(UNKNOWN, "rm", "--purge", "{}/table.csv"), "reads back"),
    ("two winners of a name", both_win, "one wins"),
    ("a doubled record", doctored_get("latest", "part-00003", lambda old: old + old.splitlines(True)[0]), "once"),
    ("a lost record", doctored_get("latest", "part-00003", lambda old: old.split(b"\n", 1)[1]), "once"),
    ("an output in part", doctored_get("latest", "_SUCCESS", lambda old: None), "output is whole"),
    ("two jobs' output mixed", doctored_get("latest", "part-00003", lambda old: old.replace(b"\t", b"\t9")), "one job"),
    ("an old output", stale_output, "never older"),
    ("the output of a running job", still_running, "has committed"),
    ("a rerun with nobody out", doctored_report(finished_maps_rerun=1), "runs again"),
    ("a failed job", doctored_report(state="failed"), "outlasts"),
    ("a wrong sum", doctored_get("risk", "part-00003", lambda old: old[:-1] + b"0\n"), "answer is exact")]


class Liar(Client):
    def __init__(self, office: Office, name: str, lie: Lie):
        super().__init__(office.command, office.folder / "local" / name.replace(" ", "-"), office.profile)
        self.lie = lie

    def call(self, *words: object) -> Answer:
        return self.lie(super().call, tuple(map(str, words)))

    def check(self, promise: str, kept: object, evidence: object) -> bool:
        if not kept:
            self.violations.append(promise)
        return bool(kept)


def verdicts(office: Office, draw: random.Random, name: str, lie: Lie) -> set[str]:
    liar = Liar(office, name, lie)
    storm = Storm(liar, draw, len(office.peers))

    def calm() -> None:
        while storm.submitted < 3:
            time.sleep(0.2)
    storm.run(calm)
    for job in storm.jobs:
        judge(liar, job, [], [])
    office.must("rm", "-r", "--purge", storm.top)
    shutil.rmtree(liar.folder)
    return set(liar.violations)


def run(office: Office, draw: random.Random) -> None:
    found = verdicts(office, draw, "the truth", truth)
    office.check("the checker believes the truth", not found, found)
    for name, lie, verdict in LIES:
        found = verdicts(office, draw, name, lie)
        office.check("the checker catches a lie", any(verdict in each for each in found), f"{name}: {found}")
