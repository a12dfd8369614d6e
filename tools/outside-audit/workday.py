"""Syncs, queries, snapshots, changes of rights, puts under a quota and backups, all at once and through faults."""
import random
from typing import Callable

from backups import Backups
from client import Client
from faults import Weather
from office import Office
from queries import Queries
from quotas import Quota
from recovery import lose_logs
from rights import Rights
from roles import Role, Roles
from snapshots import Snapshots
from syncs import Table


class Workday:
    def __init__(self, client: Client, draw: random.Random):
        label = f"w{draw.getrandbits(20)}"
        self.client, self.draw = client, draw
        self.table = Table(client, draw, label)
        self.queries = Queries(client, self.table)
        self.snapshots = Snapshots(client, self.table, self.queries)
        self.rights, self.quota = Rights(client, label), Quota(client, draw, label)
        self.backups = Backups(client, label, self.snapshots, self.rights, self.quota)
        self.roles: list[Role] = [
            self.table.correct, self.table.read, self.queries.printed, self.queries.stored, self.snapshots.turn,
            self.rights.turn, self.rights.pry, self.rights.publish, self.quota.race, self.backups.back_up]

    def run(self, faults: Callable[[], object]) -> None:
        Roles(self.client, self.draw, rest=1).play(faults, self.roles)
        for finish in (self.table.finish, self.queries.finish, self.snapshots.finish, self.quota.finish):
            finish(self.draw)
        self.backups.finish(self.draw, earlier=2)


def run(office: Office, draw: random.Random, play: Callable[[Weather], None]) -> None:
    workday = Workday(office, draw)
    workday.run(lambda: play(Weather(office, random.Random(draw.random()))))
    workday.rights.judge_record()


def run_through_recoveries(office: Office, draw: random.Random) -> None:
    """The record of reads is not judged, since a recovery may lose its newest entries."""
    Workday(office, draw).run(lambda: lose_logs(Weather(office, draw)))
