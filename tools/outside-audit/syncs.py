"""An export is corrected day by day and synced, while others read the table."""
import functools
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from client import Answer, Client
from samples import Tree, fetch, write
from timeline import Timeline

DAYS, ABSENT = range(1, 7), 0
COLUMNS = "day,version,claim,policy,paid"
Versions = dict[int, int]


def folder_of(day: int) -> str:
    return f"2026-01-{day:02}"


@functools.lru_cache(200)
def rows_of(day: int, version: int) -> list[tuple[int, ...]]:
    """A third of the claims are of one policy."""
    draw = random.Random(f"{day} {version}")
    count = 0 if version == ABSENT else draw.choice([40, 3000, 12000])
    return [(day, version, day * 10**6 + claim, max(1, draw.randrange(-250, 500)), draw.randrange(-100, 10**6))
            for claim in range(count)]


@functools.lru_cache(200)
def files_of(day: int, version: int) -> Tree:
    """Versions differ in their files' names too, so a correction both adds and deletes."""
    draw = random.Random(f"names {day} {version}")
    names = [] if version == ABSENT else draw.sample("abcd", draw.randint(2, 3))
    lines = [",".join(map(str, row)) for row in rows_of(day, version)]
    return {f"{name}.csv": "\n".join([COLUMNS, *lines[number::len(names)], ""]).encode()
            for number, name in enumerate(names)}


class Table:
    def __init__(self, client: Client, draw: random.Random, label: str):
        self.client, self.path, self.source = client, f"/{label}-claims", client.folder / "local" / f"{label}-export"
        self.days = {day: Timeline(client.now, ABSENT) for day in DAYS}
        self.export(draw, {day: draw.randint(1, 10**9) for day in DAYS})

    def correct(self, draw: random.Random) -> None:
        """Two days never go, since a sync refuses a source that looks unmounted."""
        days = [draw.choice(DAYS[:2]), *draw.sample(DAYS[2:], 2)]
        self.export(draw, {day: ABSENT if day in DAYS[2:] and draw.random() < 0.2 else draw.randint(1, 10**9)
                           for day in days}, dying=draw.random() < 0.4)
        self.client.call("trash", "empty", self.path)

    def export(self, draw: random.Random, versions: Versions, dying: bool = False) -> None:
        sync = ("sync", self.source, self.path, "--delete", "--settle", "0s", "--chunk-size", "60KB",
                "--index", "claim", "--drop-options")
        with ExitStack() as changes:
            for day, version in versions.items():
                changes.enter_context(self.days[day].becoming(version))
                write(self.source / folder_of(day), files_of(day, version))
            if dying:
                self.sync_half_written(draw, versions, sync)
            if draw.random() < 0.4:
                self.client.interrupt(draw.uniform(0.5, 2), *sync)
            parts = draw.choice([1, 1, 2])
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda part: self.client.insist(*sync, "--part", f"{part + 1}/{parts}"), range(parts)))

    def sync_half_written(self, draw: random.Random, versions: Versions, sync: tuple[object, ...]) -> None:
        """The export dies within a row's last amount, and is then run again."""
        day = next(day for day, version in versions.items() if version != ABSENT)
        name, whole = draw.choice(list(files_of(day, versions[day]).items()))
        file = self.source / folder_of(day) / name
        file.write_bytes(whole[:whole.rindex(b",") + 2])
        answer = self.client.call(*sync)
        self.client.check("sync: a file that is cut short is refused", answer.status, (file, answer))
        file.write_bytes(whole)

    def read(self, _: random.Random) -> bool:
        answer, tree = fetch(self.client, self.path)
        if self.client.served(answer):
            self.judge("sync: each day is whole, and as the last sync left it", tree, answer)
        return answer.status == 0

    def judge(self, promise: str, tree: Tree, moment: Answer) -> None:
        """The files must be the table as it was at some time in that call."""
        found: dict[str, Tree] = {}
        for path, content in tree.items():
            folder, _, name = path.partition("/")
            found.setdefault(folder, {})[name] = content
        wrong = [day for day, timeline in self.days.items()
                 if found.pop(folder_of(day), {}) not in [files_of(day, each) for each in timeline.during(moment)]]
        self.client.check(promise, not wrong and not found, f"from {moment.start:.2f}: days {wrong}, {list(found)}")

    def finish(self, draw: random.Random) -> None:
        self.client.check("sync: the table outlasts the faults", self.read(draw), self.path)
        shutil.rmtree(self.source)
