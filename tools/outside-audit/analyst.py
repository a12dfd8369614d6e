"""A user who keeps a history of claims, and runs an incremental job over it while changing it in every way."""
import itertools
import math
import random
from pathlib import Path
from typing import Any

import risk
from client import UNKNOWN, Answer, Client, wait_until
from days import FORMATS, make_day, tally
from samples import fetch, lines, write

EXACT = "2, 5: an incremental job gives a full run's lines, of its input at the start"


class Analyst:
    def __init__(self, client: Client, name: str, kind: str, code: Path, draw: random.Random):
        """The kind is risk, java or script."""
        self.client, self.kind, self.code, self.draw = client, kind, code, draw
        self.top, self.local = f"/{name}", client.folder / "local" / name
        self.state, self.output = f"{self.top}/state", f"{self.top}/out"
        self.gates, self.profile = self.local / "gates", self.local / "profile"
        self.gates.mkdir(parents=True)
        self.numbers, self.night, self.rate = itertools.count(1), 0, 1
        self.reducers = draw.choice([1, 3, 7])
        self.files: dict[str, Path] = {}
        # The answers that the output has had or is about to have, and how many are known to have committed.
        self.versions: list[list[bytes]] = []
        self.committed = 0
        # The latest job's start, and the end of the latest spell of full disks.
        self.began, self.filled_at = 0.0, -math.inf
        client.must("user", "add", name, "--out", self.profile)

    def call(self, *words: object) -> Answer:
        """No fault lasts as long as this waits, so every outcome is known."""
        answer = self.client.call("--profile", self.profile, *words, "--timeout", "150s")
        self.client.check("the cluster answers after the faults", answer.status != UNKNOWN, (words, answer.error))
        return answer

    def must(self, *words: object) -> Answer:
        answer = self.call(*words)
        self.client.check("a sound request succeeds", answer.status == 0, f"{words} {answer.error[-600:]}")
        return answer

    def new_name(self) -> str:
        return f"{self.top}/in/day{next(self.numbers):04}"

    def under(self, name: str) -> dict[str, Path]:
        return {path: plain for path, plain in self.files.items() if f"{path}/".startswith(f"{name}/")}

    def forget(self, name: str) -> None:
        for path in self.under(name):
            del self.files[path]

    def put(self, name: str, form: str = "", files: int = 0) -> bool:
        day = make_day(self.local / f"{next(self.numbers)}", self.draw, form or self.draw.choice(FORMATS), files)
        if self.call("put", day.folder, name, "--replace", "--chunk-size", self.draw.choice(["200KB", "22MB"])).status:
            return False
        self.forget(name)
        self.files |= {f"{name}/{file}": plain for file, plain in day.plain.items()}
        return True

    def set_rate(self, rate: int) -> bool:
        done = not self.call("put", write(self.local / "rate", {"rate": b"%d" % rate}) / "rate", f"{self.top}/rate",
                             "--replace").status
        self.rate = rate if done else self.rate
        return done

    def change(self) -> None:
        """Mostly to a recent day, since a change to an old one costs the base."""
        days = sorted({path.rpartition("/")[0] for path in self.files})
        day = self.draw.choice(days[-4:] if self.draw.random() < 0.8 else days)
        choice = self.draw.choice(["put"] * 8 + ["replace", "rm", "purge", "purge one", "mv", "restore", "empty"] * 2
                                  + ["rate", "rm state", "restore state", "mv state"]) if len(days) > 2 else "put"
        self.client.note(f"change {choice}", day)
        if choice in ("put", "replace"):
            self.put(self.new_name() if choice == "put" else day)
        elif choice in ("rm", "purge", "purge one"):
            name = self.draw.choice(sorted(self.under(day))) if choice == "purge one" else day
            self.must("rm", "-r", name, *["--purge"] * (choice != "rm"))
            self.forget(name)
        elif choice == "mv":
            self.must("mv", day, name := self.new_name())
            self.files |= {name + path[len(day):]: plain for path, plain in self.under(day).items()}
            self.forget(day)
        elif choice == "restore":
            self.must("rm", "-r", day)
            self.must("trash", "restore", day)
        elif choice == "empty":
            self.call("trash", "empty", self.top)
        elif choice == "rate":
            self.set_rate(self.rate + 1)
        elif choice == "mv state":
            # An older state, of other files, comes back.
            self.call("mv", self.state, f"{self.state}-new")
            self.call("mv", f"{self.state}-old", self.state)
            self.call("mv", f"{self.state}-new", f"{self.state}-old")
        elif not self.call("rm", self.state).status and choice == "restore state":
            # It is refused while a job runs.
            self.call("trash", "restore", self.state)

    def answer(self, night: int, rate: int) -> list[bytes]:
        return risk.answer_of(self.files.values()) if self.kind == "risk" else tally(self.files, rate, night)

    def submit(self, output: str, *options: object) -> str:
        """Returns the job's id, or nothing if there were too few peers to store its code."""
        self.night += 1
        rate = f"store:{self.top}/rate"
        program: dict[str, list[object]] = {
            "risk": ["run", "risk"],
            "java": ["run", "--jar", self.code / "jobs.jar", "--class", "Tally", "--files", rate,
                     "-D", f"night={self.night}", "-D", f"gates={self.gates}"],
            "script": ["stream", "--files", f"{self.code}/map.sh,{self.code}/reduce.sh,{rate}", "--mapper", "map.sh",
                       "--reducer", "reduce.sh", "--csv-columns", "policy_id,paid_cents", "--independent-keys",
                       "--output-columns", "policy,rows,paid,days,night", "--reduce-param", f"night={self.night}",
                       "-D", f"gates={self.gates}"]}
        answer = self.call(*program[self.kind], "--input", f"{self.top}/in", "--output", output, "--replace",
                           "--reducers", self.reducers, "--incremental", self.state, "--detach", *options)
        if answer.status:
            self.client.note("jobs refused", answer.error)
        return answer.out.decode().strip()

    def report(self, *words: object) -> Any:
        answer = self.call("job", *words, "--json")
        report = answer.json() if answer.out else {"state": "refused", "failure": answer.error}
        self.client.note(f"jobs {report['state']}", report)
        self.client.counts["jobs that reused runs"] += bool(report.get("reused_input_bytes"))
        self.client.check("a pure map is not called impure",
                          "not pure" not in str(report) and "other records" not in str(report), report)
        self.client.check("no more is reused than was read",
                          report.get("reused_input_bytes", 0) <= report.get("input_bytes", 0), report)
        return report

    def expect(self, promise: str, output: str, wanted: list[bytes]) -> None:
        got: list[bytes] = []

        def read() -> bool:
            answer, tree = fetch(self.client, output)
            got[:] = [line.removesuffix(b"\t") for line in lines(tree)]
            return answer.status == 0
        wait_until(90, read)
        self.client.check(promise, got == wanted, f"{output}: {len(got)} lines of {len(wanted)}, "
                          f"{[pair for pair in zip(got, wanted) if pair[0] != pair[1]][:2]}")

    def finish(self, report: Any, output: str, wanted: list[bytes], retried: bool = False) -> None:
        if self.client.check("5: a job outlasts every fault", report["state"] == "committed", report):
            self.client.check("no fault but a full disk fails an attempt",
                              not report["failed_attempts"] or retried or self.filled_at > self.began - 1, report)
            self.committed = len(self.versions) if output == self.output else self.committed
            self.expect(EXACT, output, wanted)

    def begin(self, *options: object) -> str:
        self.began = self.client.now()
        self.versions.append(self.answer(self.night + 1, self.rate))
        job = self.submit(self.output, *options)
        if not job:
            self.versions.pop()
        return job

    def unchanged(self) -> None:
        self.versions.pop()
        if self.versions:
            self.expect("3: a failed or cancelled job leaves the name as it was", self.output, self.versions[-1])

    def plain_night(self, *options: object) -> bool:
        if job := self.begin(*options):
            self.finish(self.report("wait", job), self.output, self.versions[-1])
        return bool(job)
