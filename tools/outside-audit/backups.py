"""Backups are made through the faults. Afterwards some of their moments are restored, each into a new cluster."""
import random
import shutil
import time

from client import Answer, Client
from quotas import Quota
from rights import Rights
from samples import fetch
from snapshots import Snapshots


class Backups:
    def __init__(self, client: Client, label: str, snapshots: Snapshots, rights: Rights, quota: Quota):
        self.client, self.snapshots, self.rights, self.quota = client, snapshots, rights, quota
        self.folder = client.folder / "local" / f"{label}-backup"
        self.moments: dict[str, Answer] = {}

    def written(self) -> set[str]:
        return {path.name for path in self.folder.glob("catalogues/[0-9]*Z")}

    def back_up(self, draw: random.Random) -> bool:
        if draw.random() < 0.3:
            self.client.interrupt(draw.uniform(0.5, 2), "admin", "backup", self.folder)
        before = self.written()
        answer = self.client.call("admin", "backup", self.folder)
        new = self.written() - before
        self.client.check("backup: it writes a moment just when it succeeds",
                          len(new) == self.client.served(answer), new)
        self.moments |= {name: answer for name in new}
        time.sleep(draw.uniform(0, 4))
        return answer.status == 0

    def restore(self, draw: random.Random, name: str) -> None:
        farm, moment, table = self.folder.with_name(f"restored-{name}"), self.moments[name], self.snapshots.table
        self.client.must("local", "up", farm, "--peers", 3, "--slots", 1)
        try:
            cluster = self.client.using(farm / "profile")
            cluster.must("admin", "restore", self.folder, "--moment", name,
                         "--authority", self.client.profile.with_name("authority.pem"))
            table.judge("backup: the files are those of its moment", fetch(cluster, table.path)[1], moment)
            self.snapshots.judge_list("backup: the snapshots are those of its moment", cluster, moment)
            self.rights.judge("backup", self.rights.read(cluster.add_user(self.rights.name), draw), moment)
            cluster.add_user(self.quota.name)
            self.quota.judge("backup", cluster)
            cluster.must("fsck")
        finally:
            self.client.must("local", "down", farm)
        shutil.rmtree(farm)

    def finish(self, draw: random.Random, earlier: int) -> None:
        names = draw.sample(sorted(self.moments), min(earlier, len(self.moments)))
        if self.client.check("backup: one is made after the faults", self.back_up(draw), ""):
            names.append(max(self.moments))
        for name in names:
            self.restore(draw, name)
