"""Jobs that each floor may map for itself, honestly declared pure or not, while whole floors fail.

Needs twelve peers or more, and a narrow --trunk such as 16000000. Each mapper notes how many lines it read, so the
audit knows whether splits really were mapped for each band.
"""
import collections
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import risk
from client import wait_until
from faults import Weather, await_recovery
from office import Office
from samples import fetch, lines, write

RECORDS, GROUPS, SECONDS = 300_000, 997, 200
MAPPER = r"""#!/bin/sh
awk -v kind="$1" -v diary="$2" -v seed=$$ -v place="$PWD" '
BEGIN { srand(seed); split(place, after, "/peers/"); pc = after[2] + 0 }
kind == "sums" { print "LongValueSum:" $1 % GROUPS "\t" $1; next }
{ key = $1 }
kind == "random" || (kind == "rarely random" && $1 % 100000 == 7) { key = rand() }
kind == "by floor" { key = $1 + (pc < HALF) }
{ print key "\t" $0 }
END { print NR >> diary; print "reporter:counter:audit,lines," NR > "/dev/stderr" }'
"""
TWICE = "pure jobs that mapped most lines twice"
KINDS = ["pure", "sums", "random", "rarely random", "by floor"]


class Banded:
    def __init__(self, office: Office, draw: random.Random):
        self.office, self.raging = office, True
        self.local = office.folder / "local" / "bands"
        numbered = [b"%d %x\n" % (number, draw.getrandbits(200)) for number in range(RECORDS)]
        tree = {f"n{part}": b"".join(numbered[part::40]) for part in range(40)}
        self.records = lines(tree)
        office.must("put", write(self.local / "numbers", tree), "/bands/numbers", "--chunk-size", "500KB")
        script = MAPPER.replace("GROUPS", str(GROUPS)).replace("HALF", str(len(office.peers) // 2))
        write(self.local / "code", {"map.sh": script.encode()})
        office.must("gen", "claims", self.local / "claims", "--size", "60MB", "--seed", draw.randrange(10**6))
        office.must("put", self.local / "claims", "/bands/claims", "--chunk-size", "1MB")
        office.must("share", "/bands", "--with", "everyone")
        self.risk = risk.answer(self.local / "claims")
        office.check("1: protection is restored", wait_until(240, office.protected), "not after 240 s")

    def answer(self, profile: Path, output: str, *words: object) -> tuple[dict[str, object], list[bytes]] | None:
        """Submits until it is answered, and reads until the output is in reach."""
        office, token = self.office, random.getrandbits(60)
        for _ in range(20):
            answer = office.call("--profile", profile, *words, "--output", output, "--replace", "--token", token,
                                 "--json")
            if answer.out:
                break
        report = answer.json() if answer.out else {"state": answer.error}
        if not office.check("5: a job outlasts every fault", report["state"] == "committed", report):
            return None
        office.note("jobs committed", report)
        for _ in range(20):
            answer, tree = fetch(office, output)
            if answer.status == 0:
                return report, lines(tree)
            time.sleep(3)
        office.check("1: an output can be read", False, answer)
        return None

    def script(self, profile: Path, kind: str, draw: random.Random) -> None:
        office, diary = self.office, self.local / f"diary-{draw.getrandbits(40)}"
        reducer = ("--combiner", "aggregate", "--reducer", "aggregate") if kind == "sums" else ("--reducer", "cut -f2")
        ranges = ["--independent-keys"] * draw.randrange(2)
        outcome = self.answer(profile, f"/{profile.stem}/out", "stream", "--pure-map", "--input", "/bands/numbers",
                              "--files", self.local / "code" / "map.sh", "--mapper", f"map.sh '{kind}' {diary}",
                              *reducer, "--reducers", draw.choice([1, 2, 13, 90]), *ranges)
        if outcome is None:
            return
        report, got = outcome
        if kind == "sums":
            sums: collections.Counter[int] = collections.Counter()
            for number in range(RECORDS):
                sums[number % GROUPS] += number
            expected = sorted(b"%d\t%d" % each for each in sums.items())
        else:
            expected, got = self.records, [line.removesuffix(b"\t") for line in got]
        office.check(f"2: each record is in the output once, of a map that is {kind}", got == expected,
                     f"job {report['id']}: {len(got)} lines, and not {len(expected)}")
        office.check("a split's records and counters count once",
                     report["input_records"] == RECORDS and f": {RECORDS}}}" in str(report["counters"]), report)
        # Samples and disputes read lines again too, so only jobs without either are evidence.
        if kind in ("pure", "sums") and not ranges and sum(map(int, diary.read_text().split())) > 1.5 * RECORDS:
            office.note(TWICE, report["id"])

    def java(self, profile: Path, draw: random.Random) -> None:
        outcome = self.answer(profile, f"/{profile.stem}/out", "run", "risk", "--input", "/bands/claims",
                              "--reducers", draw.choice([1, 11, 90]))
        self.office.check("5: the risk job's answer is exact", outcome is None or outcome[1] == self.risk, profile)

    def analyst(self, name: str, draw: random.Random) -> None:
        profile = self.local / f"{name}.profile"
        self.office.must("user", "add", name, "--out", profile)
        kinds: list[str] = []
        while self.raging:
            kinds = kinds or draw.sample([*KINDS, "java"], len(KINDS) + 1)
            kind = kinds.pop()
            if kind == "java":
                self.java(profile, draw)
            else:
                self.script(profile, kind, draw)


def quarantine(office: Office, victims: list[int], pause: float) -> None:
    office.must("peer", "quarantine", victims[0])
    time.sleep(pause)
    office.must("peer", "clear", victims[0])


def fill_disks(office: Office, victims: list[int], pause: float) -> None:
    """Each takes what room there is, so the command's own failure is expected."""
    for peer in victims:
        subprocess.run(["fallocate", "-l", "3G", office.disk(peer) / "ballast"], capture_output=True)
    time.sleep(pause)
    for peer in victims:
        (office.disk(peer) / "ballast").unlink()


def floor_faults(office: Office, draw: random.Random) -> None:
    weather = Weather(office, draw)

    def away(kind: str) -> Callable[[Office, list[int], float], None]:
        return lambda _, victims, pause: weather.take_away(kind, victims, [], pause)

    def cut(_: Office, victims: list[int], pause: float) -> None:
        weather.cut(victims, [peer for peer in office.peers if peer not in victims], True, pause)

    def kill_leader(_: Office, victims: list[int], pause: float) -> None:
        leader = int(office.status().get("leader") or victims[0])
        office.send(leader, signal.SIGKILL)
        time.sleep(pause)
        office.start([leader])

    faults = {"a floor is cut off": cut, "a floor sleeps": away("sleep"), "a floor crashes": away("crash"),
              "a floor loses its power": away("power"), "a floor's disks fill": fill_disks,
              "a quarantine": quarantine, "the leader crashes": kill_leader}
    end, names = office.now() + SECONDS, list[str]()
    while office.now() < end or names:
        names = names or draw.sample(sorted(faults), len(faults))
        time.sleep(draw.uniform(4, 12))
        name, floor, pause = names.pop(), draw.randrange(2), draw.choice([3, 8, 20])
        victims = [peer for peer in draw.sample(office.peers, len(office.peers)) if office.floor(peer) == floor]
        office.note(f"fault {name}", f"{victims} for {pause} s")
        faults[name](office, victims, pause)
        if not await_recovery(office):
            return


def run(office: Office, draw: random.Random) -> None:
    banded = Banded(office, draw)
    with ThreadPoolExecutor() as pool:
        work = [pool.submit(banded.analyst, name, random.Random(draw.random())) for name in ("ann", "bob", "cat")]
        try:
            time.sleep(5)
            floor_faults(office, draw)
        finally:
            banded.raging = False
        for each in work:
            each.result()
    office.check("splits were mapped for each band", office.counts[TWICE], office.counts)
    office.must("fsck")
