"""One timed run: the departures, the job and the check."""

import gzip
import json
import random
import re
import statistics
import threading
import time
from argparse import ArgumentTypeError, Namespace
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.storm import RETURNS, Event, Storm

from . import answer, client, layout, machine, meter, sizes, table, where
from .bed import SMALL_INPUT, Fleet

SHAPES = r"cold|warm-up|calm|defaults|small|exodus|sleepers|killed-leader|frozen-leader|storm-\d+(-killed)?"
LEAVING_SHARE = 0.3
NAP_SECONDS = 90
LEADER_FALLS_AT = 0.4
LEADER_FALLS_IN_STORM_AT = 0.65
SMALL_JOBS = 10
SETTLING_SECONDS = 3


def shape(text: str) -> str:
    if not re.fullmatch(SHAPES, text):
        raise ArgumentTypeError(f"{text} is not one of {SHAPES}")
    return text


def play(options: Namespace) -> None:
    answer.expected(options)
    fleet = Fleet(options)
    for name in options.shapes:
        if name == "cold":
            fleet.steps.on_pcs(lambda: machine.stop(fleet.options))
        fleet.start_everyone()
        fleet.share_profile()
        time.sleep(SETTLING_SECONDS)
        run(fleet, name)


def run(fleet: Fleet, name: str) -> None:
    options, steps = fleet.options, fleet.steps
    repaired, leader = steps.on_client(lambda: standing(options))
    events = departures(name, layout.peer_count(options), steps.on_client(lambda: calm_seconds(fleet)), int(leader))
    job = {"small": with_small_jobs, "defaults": with_defaults}.get(name, big_job)
    began, over = time.time(), threading.Event()
    output = steps.on_client(lambda: f"/risk/{round(began)}")
    with ThreadPoolExecutor() as pool:
        try:
            if not steps.is_client:
                pool.submit(machine.play, options, events, began, over)
                samples = pool.submit(meter.record, options, over)
            record: dict[str, Any] = steps.on_client(lambda: job(options, output))
        finally:
            over.set()
    record |= fleet.keep_errors()
    fleet.start_everyone()
    repaired_now, last_leader = steps.on_client(lambda: standing(options))
    leaders = [leader, last_leader]
    usage = [sample for each in steps.on_pcs(lambda: meter.only_for(leaders, samples.result())) for sample in each]

    def reader(parts: range) -> list[object]:
        return [*layout.as_admin(options), "cat", *(f"{output}/part-{part:05}" for part in parts)]

    def measured() -> dict[str, Any]:
        with gzip.open(options.records / f"samples-{round(began)}.json.gz", "wt") as file:
            json.dump(usage, file)
        record["explained"] = client.explain(options, record["id"])
        return record | table.usage(usage, last_leader) | where.measured(record, usage, leaders)

    record = steps.on_client(measured) | {"build": options.build, "run": name, "machines": len(fleet.living())}
    record["repair_bytes"] = repaired_now - repaired
    ended = record["start"] + record["client_seconds"] - began
    record["departures"] = len({peer for at, peer, what in events if at < ended and what not in RETURNS})
    try:
        if record["state"] == "committed":
            if name != "warm-up" and not steps.on_client(lambda: repeats_right_answer(fleet, name, record)):
                record["answer"] = fleet.verdict(record["reducers"], reader)
            steps.on_client(lambda: layout.ask(options, "rm", "-r", "--purge", "/risk"))
    finally:
        if steps.is_client:
            layout.note(fleet.results, record)
            print(table.line(table.row(record).values()), flush=True)


def standing(options: Namespace) -> tuple[int, str]:
    status = client.status(options)
    return status["repair_bytes"], status["leader"]


def earlier(fleet: Fleet) -> list[dict[str, Any]]:
    runs = layout.notes(fleet.results.parent, fleet.results.name)
    return [each for each in runs if each["build"] == fleet.options.build]


def repeats_right_answer(fleet: Fleet, name: str, record: dict[str, Any]) -> bool:
    """A calm run's answer is not read again if it has the digest of one that was right."""
    right = {each["output_digest"] for each in earlier(fleet) if each.get("answer") == "right"}
    return name == "calm" and record["output_digest"] in right


def calm_seconds(fleet: Fleet) -> float:
    calm = [each["client_seconds"] for each in earlier(fleet) if each["run"] == "calm"]
    return float(statistics.median(calm or [0]))


def departures(name: str, peers: int, calm: float, leader: int) -> list[Event]:
    """Every machine works the same ones out."""
    kind, _, seed = name.partition("-")
    if kind not in ("storm", "exodus", "sleepers", "killed", "frozen"):
        return []
    if not calm:
        raise SystemExit(f"{name} needs a calm run before it")
    if kind == "storm":
        seed, _, killed = seed.partition("-")
        fall = [Event(LEADER_FALLS_IN_STORM_AT * calm, leader, "crash")] if killed else []
        return sorted(Storm(peers, calm, int(seed)).with_deadlines() + fall, key=lambda event: event[0])
    if kind in ("killed", "frozen"):
        return [Event(LEADER_FALLS_AT * calm, leader, "crash" if kind == "killed" else "sleep")]
    draw = random.Random(1)
    leavers = {peer: calm * draw.uniform(0.25, 0.5) for peer in draw.sample(range(peers), round(LEAVING_SHARE * peers))}
    steps = [(0, "crash")] if kind == "exodus" else [(0, "sleep"), (NAP_SECONDS, "wake")]
    return sorted(Event(at + later, peer, what) for peer, at in leavers.items() for later, what in steps)


def big_job(options: Namespace, output: str) -> dict[str, Any]:
    return client.risk(options, "/claims", output, *sizes.job_options(options), *options.job_option)


def with_defaults(options: Namespace, output: str) -> dict[str, Any]:
    return client.risk(options, "/claims", output, *options.job_option)


def with_small_jobs(options: Namespace, output: str) -> dict[str, Any]:
    """Repeats the big job until the small ones have run beside it, and returns the last one's report."""

    def small() -> dict[str, Any]:
        time.sleep(1)
        return client.risk(options, SMALL_INPUT, "/risk/small")

    alone = [small() for _ in range(3)]
    with ThreadPoolExecutor() as pool:
        beside = pool.submit(lambda: [small() for _ in range(SMALL_JOBS)])
        report = big_job(options, output)
        while not beside.done():
            report = big_job(options, output)
    if len({each["output_digest"] for each in alone + beside.result()}) > 1:
        raise SystemExit("the small jobs' answers differ")
    for place, jobs in (("alone", alone), ("beside", beside.result())):
        report[f"small_{place}"] = [round(each["client_seconds"], 1) for each in jobs]
    return report
