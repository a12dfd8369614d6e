"""One timed run: cold peers on a fresh copy of a store, the departures, the job and the check."""

import json
import random
import re
import subprocess
import threading
import time
from argparse import ArgumentTypeError, Namespace
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from fleet_steps import client, layout
from fleet_steps.lockstep import Failed

from . import answer, nights, table, trunk
from .desk import PORT_BITS, Desk
from .figures import figures
from .holdings import Holdings
from .meter import Meter

LEAVING_SHARE = 0.3
EVENING_SECONDS_PER_DEPARTURE = 1
SETTLING_SECONDS = 4
NIGHT_MAPS_PER_PC = 144 / 64
NIGHT_REDUCERS_PER_PC = 6 / 64
OUTPUT = "/risk"
DEPARTURE = re.compile(r"(?m)^(\S+ \S+) .* Peer (\d+) has left: (.*)")


@dataclass
class Plan:
    SYNTAX = "BUILD[@STORE]:all-in|exodus|evening[:default|night|first-night|next-night]"

    build: str
    store: str
    state: str
    shape: str

    @staticmethod
    def parse(text: str) -> "Plan":
        shapes = f"default|night|{nights.FIRST}|{nights.NEXT}"
        found = re.fullmatch(rf"([\w.-]+)(?:@([\w.-]+))?:(all-in|exodus|evening)(?::({shapes}))?", text)
        if not found:
            raise ArgumentTypeError(f"{text} is not {Plan.SYNTAX}")
        return Plan(found[1], found[2] or found[1], found[3], found[4] or "default")


def play(options: Namespace) -> None:
    desk = Desk(options)
    with trunk.routes(desk):
        for plan in options.runs:
            number = desk.steps.on_client(lambda: len(layout.notes(desk.records, "runs.jsonl")) + 1)
            trial = Trial(desk, plan, f"{number}-{plan.build}-{plan.state}-{plan.shape}")
            store = nights.store_after_first(plan.store) if plan.shape == nights.NEXT else plan.store
            try:
                with desk.using(plan.build, store, trial.name):
                    trial.run()
            except Failed as failure:
                trial.record["trouble"] = str(failure)
            if desk.steps.is_client:
                layout.note(desk.records / "runs.jsonl", trial.record)
                table.show_one(trial.record, desk.records / trial.name)
    if desk.steps.is_client:
        table.show(options)


class Trial:
    def __init__(self, desk: Desk, plan: Plan, name: str) -> None:
        self.desk, self.plan, self.name = desk, plan, name
        self.record: dict[str, Any] = {"run": name}
        count = len(desk.pcs)
        leavers = random.Random(desk.options.seed).sample(range(count), round(LEAVING_SHARE * count))
        self.leavers = [] if plan.state == "all-in" else leavers
        self.ended = threading.Event()
        self.left_at: float | None = None
        self.meter: Meter | None = None
        self.exodus = threading.Thread(target=self.leave_in_turn, args=[desk.options.exodus_seconds], daemon=True)

    def run(self) -> None:
        desk, steps = self.desk, self.desk.steps
        speeds = (PORT_BITS, desk.options.stated_trunk or desk.trunk)
        before = Holdings(steps.on_pcs(desk.objects))
        steps.on_pcs(desk.drop_page_cache)
        desk.start_everyone(*speeds)
        if self.plan.shape == nights.FIRST:
            steps.on_client(lambda: nights.hold_back_day(desk))
        elif self.plan.shape == nights.NEXT:
            steps.on_client(lambda: nights.add_day(desk))
        time.sleep(SETTLING_SECONDS)
        if self.plan.state == "evening":
            steps.on_pcs(lambda: self.leave_in_turn(EVENING_SECONDS_PER_DEPARTURE * len(self.leavers)))
            time.sleep(SETTLING_SECONDS)
        repaired = steps.on_client(self.repair_bytes)
        steps.on_pcs(self.begin)
        began = time.time()
        report = self.record["report"] = steps.on_client(self.job)
        usage = steps.on_pcs(lambda: self.end(began))
        if steps.is_client:
            self.record |= {"false_departures": false_departures(usage), "floors": list(desk.floors.values())}
            (desk.options.records / "samples.json").write_text(json.dumps([pc["samples"] for pc in usage]))
            self.record["totals"] = [pc["samples"][-1] for pc in usage]
        self.record["repair_bytes"] = steps.on_client(self.repair_bytes) - repaired
        if report["state"] != "committed":
            return
        if self.plan.shape == nights.FIRST:
            desk.start_everyone(*speeds)
            nights.keep(desk, self.plan.store)
            return
        desk.start_everyone(*speeds)
        after = Holdings(steps.on_pcs(desk.objects))
        readers = steps.on_client(lambda: answer.readers(desk, before, after))
        self.record["right"] = answer.is_right(desk, OUTPUT, readers)
        # By now the shuffle has been deleted.
        after = Holdings(steps.on_pcs(desk.objects))
        if steps.is_client:
            left = {index: pc["left_at"] - began for index, pc in enumerate(usage) if pc["left_at"]}
            self.record |= figures(desk, report, before, after, left)

    def repair_bytes(self) -> int:
        return int(client.status(self.desk.options)["repair_bytes"])

    def leave_in_turn(self, span: float) -> None:
        """The departures are evenly spread over the span, and every other one gives notice."""
        if self.desk.index in self.leavers and self.left_at is None:
            turn = self.leavers.index(self.desk.index)
            if not self.ended.wait(span * (turn + 0.5) / len(self.leavers)):
                if self.meter:
                    self.meter.read()
                self.left_at = time.time()
                self.desk.leave(with_notice=turn % 2 == 0)

    def begin(self) -> None:
        self.meter = Meter(self.desk)
        self.exodus.start()

    def job(self) -> Any:
        options, count = self.desk.options, len(self.desk.pcs)
        words: list[object] = ["run", "risk", "--input", "/claims", "--output", OUTPUT, "--json"]
        if self.plan.shape == "night":
            reducers = max(1, round(NIGHT_REDUCERS_PER_PC * count))
            words += ["--maps", round(NIGHT_MAPS_PER_PC * count), "--reducers", reducers]
        elif self.plan.shape != "default":
            words += nights.OPTIONS
        command = [*layout.as_admin(options), *map(str, words)]
        with (options.records / "job.log").open("w") as log:
            try:
                done = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, timeout=options.limit)
                return json.loads(done.stdout)
            except subprocess.TimeoutExpired:
                jobs = json.loads(layout.ask(options, "job", "list", "--json"))
                return next(job for job in jobs if job["output"] == OUTPUT)

    def end(self, began: float) -> dict[str, Any]:
        assert self.meter
        samples = self.meter.stop()
        self.ended.set()
        log = (self.desk.options.records / f"{self.desk.index}.log").read_text(errors="replace")
        self.exodus.join()
        seen = [(datetime.fromisoformat(at).timestamp(), int(pc), why) for at, pc, why in DEPARTURE.findall(log)]
        return {"samples": samples, "left_at": self.left_at, "departures": [each for each in seen if each[0] > began]}


def false_departures(usage: list[dict[str, Any]]) -> list[str]:
    """Those that a leader logged while the PC was running. Clocks must agree to within a second."""
    logged = sorted(each for pc in usage for each in pc["departures"])
    return [f"{pc}: {why}" for at, pc, why in logged if at + 1 < (usage[pc]["left_at"] or float("inf"))]
