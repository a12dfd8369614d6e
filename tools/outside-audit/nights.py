"""Four users' incremental jobs, retries and chains, a reader of the gateway, and a job to pre-empt, under faults.

Needs target/analyst-tools, for Parquet. Half the faults come within a second of a commit.
"""
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Callable

from analyst import Analyst
from bands import fill_disks, quarantine
from client import wait_until
from days import build_jobs
from faults import Weather, await_recovery
from gateway import Gateway, Refusal
from office import Office
from samples import echoed, lines, write

SECONDS = 270
# On both sides of the coordinator's timers: a slow peer, repair, a new leader's rest and the store's clock.
PAUSES = [0.1, 0.7, 1, 1.3, 2, 2.5, 5, 10.5]
SLOW_MAPPER = b"""#!/bin/sh
sleep 4; while [ -e "$1" ]; do sleep 0.2; done
awk -v seed=$$ 'BEGIN { srand(seed) } { print rand() "\\t" $0 }'
"""


class Nights:
    def __init__(self, office: Office, draw: random.Random):
        self.office, self.raging, self.committing = office, True, threading.Event()
        self.local = office.folder / "local" / "nights"
        code = build_jobs(self.local / "code")
        self.analysts = [Analyst(office, name, kind, code, random.Random(draw.random())) for name, kind in
                         (("amy", "risk"), ("ben", "java"), ("cal", "script"), ("dot", "java"))]
        for user in self.analysts:
            office.check("a sound request succeeds", user.set_rate(1) and user.put(user.new_name(), "csv", 8), user.top)

    def release(self, user: Analyst) -> None:
        self.committing.set()
        (user.gates / "hold").unlink()

    def changed_meanwhile(self, user: Analyst) -> None:
        (user.gates / "hold").touch()
        job = user.begin()
        for _ in range(2):
            user.change()
        self.release(user)
        if job:
            user.finish(user.report("wait", job), user.output, user.versions[-1])

    def cancelled(self, user: Analyst) -> None:
        (user.gates / "hold").touch()
        if job := user.begin():
            user.change()
            user.must("job", "cancel", job)
            user.unchanged()
        self.release(user)

    def retried(self, user: Analyst) -> None:
        (user.gates / "fail").touch()
        if job := user.begin():
            self.office.check("a job whose task throws fails", user.report("wait", job)["state"] == "failed", job)
            user.change()
        (user.gates / "fail").unlink()
        if job:
            self.committing.set()
            report = user.report("retry", job)
            if report["state"] == "refused" and "can't be retried" in report["failure"]:
                self.office.check("a failed job's work is kept while there is room",
                                  "make room" not in report["failure"] or user.filled_at > user.began - 70, report)
                user.unchanged()
            else:
                self.office.counts["jobs retried"] += 1
                user.finish(report, user.output, user.versions[-1], retried=True)

    def chained(self, user: Analyst) -> None:
        """One follower takes the state over, and chooses its input late. Another reads the output."""
        (user.gates / "hold").touch()
        first = user.begin()
        second = first and user.submit(f"{user.top}/second", "--after", first)
        rate = user.rate
        copy = first and user.call("stream", "--mapper", "cat", "--reducers", 0, "--after", first, "--replace",
                                   "--input", user.output, "--output", f"{user.top}/copy", "--detach").out.decode()
        user.change()
        self.release(user)
        if first:
            user.finish(user.report("wait", first), user.output, user.versions[-1])
        if second:
            user.finish(user.report("wait", second), f"{user.top}/second", user.answer(user.night, rate))
        if copy:
            user.finish(user.report("wait", copy.strip()), f"{user.top}/copy", user.versions[-1])

    def work(self, user: Analyst) -> None:
        gated = [self.changed_meanwhile, self.cancelled, self.retried, self.chained] * (user.kind != "risk")
        stories: list[Callable[[Analyst], object]] = []
        while self.raging:
            stories = stories or user.draw.sample([Analyst.plain_night, *gated], len(gated) + 1)
            for _ in range(user.draw.randint(1, 2)):
                user.change()
            stories.pop()(user)

    def read(self, draw: random.Random) -> None:
        with Gateway(self.office) as gateway:
            while self.raging:
                user = draw.choice(self.analysts)
                oldest = user.committed
                try:
                    tree = gateway.folder(user.output, draw, pause=draw.choice([0.1, 1]))
                except Refusal as refusal:
                    self.office.check("3: a replaced output is never missing", refusal.args[0] != 404, user.output)
                    continue
                self.office.check("3: a bucket shows one version, whole, and no older than the last commit",
                                  lines(tree) in user.versions[max(0, oldest - 1):] or not (oldest or tree),
                                  (user.output, oldest, sorted(tree)))
                time.sleep(0.5)

    def hog(self) -> None:
        """Its maps are slow and random, and there are more of them than slots."""
        office, maps = self.office, 3 * len(self.office.peers)
        tree = {f"n{part}": b"".join(b"%d.%d\n" % (part, row) for row in range(999)) for part in range(maps)}
        wait_until(60, lambda: not office.call("put", write(self.local / "hog", tree), "/hog/in", "--replace").status)
        write(self.local / "slow", {"slow.sh": SLOW_MAPPER})
        while self.raging:
            answer = office.call("stream", "--files", self.local / "slow" / "slow.sh", "--mapper", "slow.sh",
                                 "--maps", maps, "--reducer", "cut -f2", "--reducers", 4, "--priority", "low", "--json",
                                 "--input", "/hog/in", "--output", "/hog/out", "--replace", "--timeout", "150s")
            if answer.out and office.check("5: a job outlasts every fault", not answer.status, answer):
                report = answer.json()
                office.note("jobs beside others", report)
                office.check("2: each record is in the output once, though its job was pre-empted",
                             wait_until(60, lambda: echoed(office, "/hog/out") == lines(tree)), report)

    def fault(self, kind: str, draw: random.Random) -> None:
        office, weather, pause = self.office, Weather(self.office, draw), draw.choice(PAUSES)
        if kind.startswith("leader"):
            leader = int(office.status().get("leader") or 0)
            self.committing.clear()
            self.committing.wait(10)
            time.sleep(draw.uniform(0, 0.6))
            weather.absence(leader, kind.split()[1], pause)
        elif kind in ("quarantine", "full disks"):
            victims = draw.sample(office.peers, len(office.peers) - 3)
            office.note(f"fault {kind}", f"{victims} for {pause} s")
            for user in self.analysts if kind == "full disks" else []:
                user.filled_at = office.now() + pause
            (quarantine if kind == "quarantine" else fill_disks)(office, victims, pause)
        elif kind == "churn":
            weather.churn(12, len(office.peers) // 2)
        else:
            weather.spell(kind)

    def faults(self, draw: random.Random) -> None:
        kinds = ["leader crash", "leader power", "leader sleep", "leader unplug", "leader leave", "leader crash",
                 "quarantine", "full disks", "churn", "cut", "blackout", "empty disk", "old disk"]
        end, left = self.office.now() + SECONDS, list[str]()
        while self.office.now() < end and await_recovery(self.office):
            left = left or draw.sample(kinds, len(kinds))
            time.sleep(draw.uniform(2, 7))
            self.fault(left.pop(), draw)


def run(office: Office, draw: random.Random) -> None:
    nights = Nights(office, draw)
    roles: list[Callable[[], None]] = [partial(nights.work, user) for user in nights.analysts]
    roles += [nights.hog, partial(nights.read, random.Random(draw.random()))]
    with ThreadPoolExecutor(len(roles)) as pool:
        work = [pool.submit(role) for role in roles]
        try:
            nights.faults(draw)
        finally:
            nights.raging = False
        for each in work:
            each.result()
    for user in nights.analysts:
        office.check("a sound request succeeds", user.plain_night(), user.top)
    for evidence in ("jobs that reused runs", "jobs retried", "jobs beside others", "call gateway -> 206"):
        office.check("the clients got somewhere", office.counts[evidence], evidence)
    office.check("1: protection is restored", wait_until(90, office.protected), "not after 90 s")
    office.must("fsck")
    for peer in office.peers:
        office.check("no peer stops by itself", office.send(peer, signal.SIGCONT), peer)
