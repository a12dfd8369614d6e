"""Snapshots of a table whose files are replaced and purged all the while."""
import random
from dataclasses import dataclass

from client import Answer, Client
from queries import Queries
from samples import Tree, expect, fetch
from syncs import Table
from timeline import Timeline

KEPT = 4
UNCHANGING = "snapshot: it never changes"


@dataclass
class Snapshot:
    name: str
    made: Answer
    exists: Timeline[bool]
    first_read: Tree | None = None


class Snapshots:
    def __init__(self, client: Client, table: Table, queries: Queries):
        self.client, self.table, self.queries = client, table, queries
        self.all: list[Snapshot] = []
        self.create()

    def path(self, snapshot: Snapshot) -> str:
        return f"{self.table.path}@{snapshot.name}"

    def kept(self) -> list[Snapshot]:
        return [snapshot for snapshot in self.all if snapshot.exists.changes[-1].value]

    def create(self) -> None:
        name, exists = f"s{len(self.all)}", Timeline(self.client.now, False)
        with exists.becoming(True):
            made = self.client.insist("snapshot", "create", self.table.path, name, done_if="exists already")
        self.all.append(Snapshot(name, made, exists))
        self.read(self.client, self.all[-1])

    def remove(self, snapshot: Snapshot) -> None:
        with snapshot.exists.becoming(False):
            self.client.insist("snapshot", "remove", self.table.path, snapshot.name, done_if="has no snapshot")

    def turn(self, draw: random.Random) -> None:
        self.create()
        if len(self.kept()) > KEPT:
            self.remove(draw.choice(self.kept()[1:]))
        snapshot = draw.choice(self.kept())
        self.read(self.client, snapshot)
        self.queries.printed(draw, f"@{snapshot.name}", snapshot.made)

    def read(self, cluster: Client, snapshot: Snapshot) -> None:
        answer, tree = fetch(cluster, self.path(snapshot))
        if self.client.served(answer):
            self.table.judge("snapshot: it has the folder as it was when it was made", tree, snapshot.made)
            snapshot.first_read = snapshot.first_read or tree
            self.client.check(UNCHANGING, tree == snapshot.first_read, snapshot.name)

    def judge_list(self, promise: str, cluster: Client, moment: Answer | None = None) -> None:
        answer = cluster.must("snapshot", "list", self.table.path, "--json")
        names = {each["name"] for each in answer.json()}
        for snapshot in self.all:
            self.client.check(promise, (snapshot.name in names) in snapshot.exists.during(moment or answer),
                              snapshot.name)
            if snapshot.name in names:
                if not snapshot.first_read:
                    self.read(cluster, snapshot)
                expect(cluster, UNCHANGING, self.path(snapshot), snapshot.first_read or {})

    def finish(self, _: random.Random) -> None:
        self.judge_list("snapshot: it lasts until it is removed, and no longer", self.client)
