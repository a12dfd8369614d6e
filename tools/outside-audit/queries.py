"""Queries of several stages on a table that is being synced. SQLite gives the right answers."""
import csv
import random
import sqlite3
from contextlib import closing

from client import Answer, Client
from syncs import ABSENT, COLUMNS, Table, Versions, rows_of

# Each gives three whole numbers, of which the first is never negative.
STATEMENTS = [
    "SELECT policy, count(*), sum(paid) FROM {0} GROUP BY policy",
    "SELECT day, count(DISTINCT policy), max(paid) FROM {0} GROUP BY day",
    "SELECT a.day, count(*), sum(a.paid - b.least) FROM {0} a"
    " JOIN (SELECT policy, min(paid) AS least FROM {0} GROUP BY policy) b ON a.policy = b.policy GROUP BY a.day",
    "SELECT policy, place, claim FROM (SELECT policy, claim,"
    " row_number() OVER (PARTITION BY policy ORDER BY paid, claim) AS place FROM {0}) WHERE place <= 2",
    "SELECT day, count(*), sum(paid) FROM {0} WHERE policy NOT IN (SELECT policy FROM {0} WHERE paid < 9000)"
    " GROUP BY day",
    "SELECT day, sum(running % 1000), sum(place * tile) FROM (SELECT day, rank() OVER w AS place,"
    " sum(paid) OVER w AS running, ntile(7) OVER (PARTITION BY policy ORDER BY claim) AS tile FROM {0}"
    " WINDOW w AS (PARTITION BY policy ORDER BY paid % 50)) GROUP BY day",
    "WITH RECURSIVE halves(day, rest) AS (SELECT day, policy FROM {0} WHERE paid < 30000"
    " UNION ALL SELECT day, rest >> 1 FROM halves WHERE rest > 1)"
    " SELECT day, count(*), sum(rest) FROM halves GROUP BY day",
    "SELECT claim, policy, paid FROM {0} WHERE claim IN (1000007, 2002500, 5011000)"]
VERSIONS = " UNION ALL SELECT -day, version, count(*) FROM {0} GROUP BY day, version ORDER BY 1, 2, 3"


def right_answer(statement: str, versions: Versions) -> list[tuple[int, ...]]:
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute(f"CREATE TABLE claims ({COLUMNS})")
        for day, version in versions.items():
            database.executemany("INSERT INTO claims VALUES (?, ?, ?, ?, ?)", rows_of(day, version))
        return database.execute(statement.format("claims")).fetchall()


class Queries:
    def __init__(self, client: Client, table: Table):
        self.client, self.table = client, table

    def ask(self, draw: random.Random, path: str, *options: object) -> tuple[str, Answer]:
        statement = draw.choice(STATEMENTS) + VERSIONS
        if draw.random() < 0.7:
            options += ("--maps", 6, "--reducers", 3, "--one-task", "8KB", "--broadcast", draw.choice([1, 10**6]))
        return statement, self.client.call("sql", statement.format(f"'{path}'"), *options)

    def printed(self, draw: random.Random, snapshot: str = "", moment: Answer | None = None) -> bool:
        statement, answer = self.ask(draw, self.table.path + snapshot)
        if self.client.served(answer):
            self.judge(statement, answer.out.partition(b"\n")[2], moment or answer)
        else:
            self.client.check("query: one that fails prints no rows", not answer.out, answer)
        return answer.status == 0

    def stored(self, draw: random.Random) -> bool:
        output = f"{self.table.path}-answers/{draw.getrandbits(40):x}"
        statement, answer = self.ask(draw, self.table.path, "--output", output)
        if self.client.served(answer):
            self.judge(statement, self.client.insist("cat", output).out, answer)
        return answer.status == 0

    def judge(self, statement: str, text: bytes, moment: Answer) -> None:
        """The answer itself says which version of each day it is for."""
        rows = [tuple(map(int, row)) for row in csv.reader(text.decode().splitlines())]
        versions = {-row[0]: row[1] for row in rows if row[0] < 0}
        stale = [day for day, timeline in self.table.days.items()
                 if versions.get(day, ABSENT) not in timeline.during(moment)]
        self.client.check("query: it sees its table as it was at the submit", not stale, (moment.start, stale))
        self.client.check("query: its rows and their order are SQLite's", rows == right_answer(statement, versions),
                          (moment.start, statement, versions))

    def finish(self, draw: random.Random) -> None:
        self.client.check("query: it is answered after the faults", self.printed(draw) and self.stored(draw), "")
