"""Clients keep files and run jobs while faults are played. Afterwards everything is read once more."""
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, Callable

import risk
from client import UNKNOWN, Client
from roles import Roles
from samples import Tree, expect, fetch, lines, table, tiny_files, write

LEDGER_PARTS, RISK_PARTS = 7, 17
# Each run of a map sends its records to other reducers, so outputs of two runs can't be mixed unnoticed.
MAPPER = r"""import os, sys, time
time.sleep(1)
for line in sys.stdin: print(os.urandom(2).hex(), line, sep="\t", end="")
"""
REDUCER = r"""import os, sys, time
time.sleep(int(os.environ["mapreduce_task_partition"]) * float(os.environ.get("pace", 0.5)))
for line in sys.stdin: print(line.split()[1], sys.argv[1], sep="\t")
"""


@dataclass
class Folder:
    """A put, and where it may be. After an unanswered call that is two places, and it is left alone."""
    tree: Tree
    places: set[str | None]
    former_names: set[str]


@dataclass
class Job:
    """A committed job. Those that run at the same time differ in the ranges of their larger band."""
    ranges: range
    start: float
    end: float
    report: dict[str, Any]


class Storm:
    def __init__(self, client: Client, draw: random.Random, peers: int):
        self.client, self.draw, self.roles = client, draw, Roles(client, draw)
        self.maps = max(30, peers)
        self.top = f"/storm{draw.getrandbits(20)}"
        self.local = client.folder / "local" / self.top[1:]
        self.jobs: list[Job] = []
        self.folders: list[Folder] = []
        self.submitted = self.committed = 0
        ledger = {**tiny_files(draw, 40, "n"), "big": b"".join(b"%d\n" % number for number in range(150_000))}
        self.records = lines(ledger)
        client.must("put", write(self.local / "ledger", ledger), f"{self.top}/ledger", "--chunk-size", "100KB")
        write(self.local / "code", {"map.py": MAPPER.encode(), "reduce.py": REDUCER.encode()})
        client.must("gen", "claims", self.local / "claims", "--size", "60MB", "--seed", draw.randrange(10**6))
        client.must("put", self.local / "claims", f"{self.top}/claims", "--chunk-size", "2MB")
        self.risk = risk.answer(self.local / "claims")

    def run(self, faults: Callable[[], object]) -> None:
        self.roles.play(faults, [
            self.keep_folder, self.keep_folder, self.race, self.run_ledger, self.read_ledger, self.run_risk])
        self.client.check("1, 5: both jobs have committed, and their output lasts",
                          self.read_ledger(self.draw) and self.read_risk(), self.top)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.read_at_last, self.folders))

    def change(self, folder: Folder, place: str | None, draw: random.Random, *words: object) -> bool:
        status = self.client.call(*words, "--timeout", draw.choice(["1s", "30s"])).status
        self.client.check("an acknowledged name can be moved, removed and restored",
                          status in (0, UNKNOWN) or words[0] == "put", words)
        folder.former_names |= {place} if place else set()
        if status in (0, UNKNOWN):
            folder.places = {place} | (folder.places if status else set())
        return status == 0

    def keep_folder(self, draw: random.Random) -> None:
        label = f"{draw.getrandbits(40):x}"
        name, tree = f"{self.top}/{label}", tiny_files(draw, draw.choice([2, 20, 200]), label)
        tree |= {"table.csv": table(draw, draw.choice([10, 12000])), "noise": draw.randbytes(draw.choice([0, 10**6]))}
        folder = Folder(tree, {None}, set())
        self.folders.append(folder)
        if not self.change(folder, name, draw, "put", write(self.local / label, tree), name,
                           "--chunk-size", draw.choice(["100KB", "400KB", "22MB"])):
            return
        answer, got = fetch(self.client, name)
        self.client.check("1: an acknowledged put reads back identical",
                          got == tree if answer.status == 0 else self.client.call("ls", name).status != 1, name)
        choice = draw.randrange(5)
        if choice == 0:
            self.change(folder, f"{name}-moved", draw, "mv", name, f"{name}-moved")
        elif choice == 1:
            self.change(folder, None, draw, "rm", "-r", "--purge", name)
        elif choice == 2 and self.change(folder, None, draw, "rm", "-r", name):
            self.change(folder, name, draw, "trash", "restore", name)
        elif choice == 3:
            while self.client.call("rm", "-r", "--purge", f"{name}/d0").status == UNKNOWN:
                pass
            folder.tree = {path: content for path, content in tree.items() if not path.startswith("d0/")}

    def race(self, draw: random.Random) -> None:
        label = f"race{draw.getrandbits(40):x}"
        name, trees = f"{self.top}/{label}", [{"a": draw.randbytes(9), "b": draw.randbytes(99999)} for _ in range(2)]
        sources = [write(self.local / f"{label}-{number}", tree) for number, tree in enumerate(trees)]
        with ThreadPoolExecutor() as pool:
            statuses = list(pool.map(lambda source: self.client.call("put", source, name).status, sources))
        self.client.check("of two puts to one name, one wins", statuses != [0, 0], name)
        if 0 in statuses:
            self.folders.append(Folder(trees[statuses.index(0)], {name}, {name}))
        time.sleep(4)

    def read_at_last(self, folder: Folder) -> None:
        statuses = {name: self.client.call("ls", name).status for name in folder.former_names}
        self.client.check("the cluster answers after the faults", UNKNOWN not in statuses.values(), statuses)
        found = [name for name, status in statuses.items() if status == 0]
        self.client.check("1, 3: answered changes last, and refused ones leave nothing",
                          len(found) < 2 and (found[0] if found else None) in folder.places, (found, folder.places))
        for name in found:
            expect(self.client, "1: an acknowledged put reads back identical", name, folder.tree)

    def job(self, ranges: range, token: str, *words: object) -> bool:
        """Submits until it is answered, as a nightly script would."""
        start = self.client.now()
        while True:
            answer = self.client.call(*words, "--replace", "--token", token, "--json")
            if answer.out:
                break
            if self.roles.over.is_set():
                return False
        report = answer.json()
        if not self.client.check("5: a job outlasts every fault", report["state"] == "committed", report):
            return False
        self.jobs.append(Job(ranges, start, answer.end, report))
        return True

    def run_ledger(self, _: random.Random) -> None:
        self.submitted += 1
        if self.job(range(3, LEDGER_PARTS + 1), f"{self.top}{self.submitted}", "stream", "--combine-files",
                    "--files", f"{self.local}/code/map.py,{self.local}/code/reduce.py", "--mapper", "map.py",
                    "--reducer", f"reduce.py {self.submitted}", "--maps", self.maps, "--reducers", LEDGER_PARTS,
                    "--input", f"{self.top}/ledger", "--output", f"{self.top}/latest"):
            self.committed = self.submitted

    def read_ledger(self, _: random.Random) -> bool:
        oldest = self.committed
        answer, tree = fetch(self.client, f"{self.top}/latest")
        if answer.status == 0:
            pairs = [line.split(b"\t") for line in lines(tree)]
            jobs = {int(pair[1]) for pair in pairs}
            self.client.check("2: each record is in the output once", sorted(pair[0] for pair in pairs) == self.records,
                              f"jobs {jobs}: {len(pairs)} of {len(self.records)}")
            self.client.check("3: output is whole, of one job, and never older than the last one seen",
                              len(tree) == LEDGER_PARTS + 1 and len(jobs) == 1 and min(jobs) >= oldest, (jobs, oldest))
            listed = self.client.call("job", "list", "--json", "--token", f"{self.top}{min(jobs, default=0)}")
            self.client.check("3: a job whose output can be read has committed",
                              listed.status or any(job["state"] == "committed" for job in listed.json()), listed)
            self.committed = max([self.committed, *jobs])
        elif oldest:
            self.client.check("3: a replaced output is never missing",
                              self.client.call("ls", f"{self.top}/latest").status != 1, oldest)
        time.sleep(1.5)
        return answer.status == 0

    def run_risk(self, draw: random.Random) -> None:
        if self.job(range(LEDGER_PARTS + 1, 10**6), str(draw.random()), "run", "risk", "--maps", self.maps,
                    "--reducers", RISK_PARTS, "--input", f"{self.top}/claims/*", "--output", f"{self.top}/risk"):
            self.read_risk()

    def read_risk(self) -> bool:
        answer, tree = fetch(self.client, f"{self.top}/risk")
        if answer.status == 0:
            self.client.check("5: the risk job's answer is exact", lines(tree) == self.risk, answer)
        return answer.status == 0
