"""Two users move money between a declared table's rows. Each change also adds rows that name it, so every reading
says which changes it has seen, and so what each balance must be."""
import csv
import itertools
import random
from dataclasses import dataclass, field

from client import Answer, Client
from samples import write

ACCOUNTS = 3000


@dataclass
class Entry:
    rows: set[int]
    start: float
    end: float = float("inf")
    amounts: dict[int, int] = field(default_factory=dict)
    erasure: "Entry | None" = None


class Ledger:
    def __init__(self, client: Client, label: str):
        self.client, self.path = client, f"/{label}/ledger"
        self.source = client.folder / "local" / label
        self.numbers, self.days = itertools.count(ACCOUNTS), itertools.count()
        self.entries: list[Entry] = []
        self.readings: list[tuple[Answer, set[int]]] = []
        self.owner, self.clerk = client.add_user(f"{label}-owner"), client.add_user(f"{label}-clerk")
        self.owner.must("sql", f"CREATE TABLE '{self.path}' CLUSTER BY id AS"
                               f" SELECT range AS id, 0::BIGINT AS amount FROM range({ACCOUNTS})")
        self.owner.must("share", self.path, "--with", f"{label}-clerk", "--write")

    def enter(self, draw: random.Random, user: Client, entry: Entry, *words: object) -> None:
        """Now and then the command is killed, or is repeated after it has succeeded."""
        if entry.rows:
            self.entries.append(entry)
        if draw.random() < 0.2:
            user.interrupt(draw.uniform(0.3, 5), *words)
        entry.end = user.insist(*words).end
        if draw.random() < 0.2:
            user.insist(*words)

    def transfer(self, draw: random.Random, user: Client) -> None:
        number, amount = next(self.numbers), draw.randrange(1, 10**9)
        payer, payee = draw.sample(range(draw.choice([4, ACCOUNTS])), 2)
        statement = (f"MERGE INTO '{self.path}' t USING (VALUES ({payer}, -{amount}), ({payee}, {amount}),"
                     f" ({number}, 0)) s(id, amount) ON t.id = s.id AND s.id < {ACCOUNTS}"
                     " WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount WHEN NOT MATCHED THEN INSERT")
        cut = draw.choice([(), ("--maps", 4, "--reducers", 3, "--one-task", "8KB", "--broadcast", 1)])
        entry = Entry({number}, self.client.now(), amounts={payer: -amount, payee: amount})
        self.enter(draw, user, entry, "sql", statement, "--token", number, *cut)

    def load(self, draw: random.Random) -> None:
        year, rows = 2000 + next(self.days), {next(self.numbers) for _ in range(3)}
        entry = Entry(rows, self.client.now())
        write(self.source / f"{year}-01-02", {f"{row % 7}-{place}.csv": b"id,amount\n%d,0\n" % row
                                              for place, row in enumerate(rows)})
        self.enter(draw, self.owner, entry, "sync", self.source, self.path, "--settle", "0s", "--keep-both")

    def erase(self, draw: random.Random) -> None:
        """The rows of one load."""
        if loads := [each for each in self.entries if not each.amounts and each.end < self.client.now()]:
            load, name = draw.choice(loads), f"keys-{next(self.numbers)}.csv"
            keys = write(self.source.with_suffix(".keys"), {name: "\n".join(["id", *map(str, load.rows), ""]).encode()})
            self.owner.insist("put", keys / name, f"{self.path}-{name}", "--replace")
            erasure = Entry(set(), self.client.now())
            load.erasure = load.erasure or erasure
            self.enter(draw, self.owner, erasure, "table", "erase", self.path, "--keys", f"{self.path}-{name}")

    def compact(self, draw: random.Random) -> None:
        self.owner.insist("table", "compact", self.path, "--share", draw.choice(["10%", "40%", "100%"]))

    def judge(self, reader: str, text: bytes, moment: Answer, read: Answer | None = None) -> None:
        """A snapshot is `read` after its moment, and an erasure in between changes it."""
        read = read or moment
        rows = sorted((int(row[0]), int(row[1])) for row in csv.reader(text.decode().splitlines()) if row[0] != "id")
        ids, entries = {row[0] for row in rows}, list(self.entries)
        seen = [each for each in entries if each.rows & ids and each.start <= moment.end]
        wanted = dict.fromkeys([*range(ACCOUNTS), *(row for each in seen for row in each.rows)], 0)
        for account, amount in (pair for each in seen for pair in each.amounts.items()):
            wanted[account] += amount
        self.client.check(f"table: {reader} sees whole changes, each once", rows == sorted(wanted.items()),
                          (moment.start, len(rows), len(wanted), sorted(set(rows) ^ set(wanted.items()))[:8]))
        missed = [each for each in entries if each.end < moment.start and each not in seen
                  and not (each.erasure and each.erasure.start <= read.end)]
        self.client.check(f"table: {reader} sees every acknowledged change", not missed, (moment.start, missed))
        self.client.check(f"table: {reader} sees no erased row",
                          not any(each.erasure and each.erasure.end < read.start for each in seen), read.start)
        self.readings.append((moment, ids - set(range(ACCOUNTS))))

    def judge_order(self) -> None:
        erased = {row for each in self.entries if each.erasure for row in each.rows}
        readings = [(moment, ids - erased) for moment, ids in self.readings]
        crossed = [(one.start, other.start) for (one, first), (other, second) in itertools.permutations(readings, 2)
                   if not first <= second and (one.end < other.start or not second <= first)]
        self.client.check("table: all readers see the changes in one order", not crossed, crossed[:5])
