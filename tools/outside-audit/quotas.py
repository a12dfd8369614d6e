"""One user's puts race for the last of a quota."""
import random
from concurrent.futures import ThreadPoolExecutor

from client import UNKNOWN, Client
from samples import write

SIZE, FITTING = 100_000, 3
QUOTA = SIZE * FITTING + SIZE // 2
REFUSAL = "has a quota of"


class Quota:
    def __init__(self, client: Client, draw: random.Random, label: str):
        self.client, self.name, self.path = client, f"{label}-carl", f"/{label}-scratch"
        self.user = client.add_user(self.name)
        self.file = write(client.folder / "local" / self.name, {"noise": draw.randbytes(SIZE)}) / "noise"
        client.must("user", "quota", self.name, QUOTA)
        for number in range(FITTING - 1):
            self.user.must("put", self.file, f"{self.path}/{number}")

    def race(self, draw: random.Random) -> None:
        """There is room for one of the two."""
        paths = [f"{self.path}/{draw.getrandbits(40):x}" for _ in range(2)]
        with ThreadPoolExecutor() as pool:
            answers = list(pool.map(lambda path: self.user.call("put", self.file, path), paths))
        stored = [each["path"] for each in self.user.insist("ls", self.path, "--json").json()]
        self.client.check("quota: it is never passed", len(stored) <= FITTING, stored)
        for path, answer in zip(paths, answers):
            if REFUSAL not in answer.error:
                self.client.served(answer)
            if answer.status != UNKNOWN:
                self.client.check("quota: a put is stored unless it is refused",
                                  (path in stored) == (answer.status == 0), answer)
        for path in stored[FITTING - 1:]:
            self.user.insist("rm", "--purge", path, done_if="does not exist")

    def judge(self, topic: str, cluster: Client) -> None:
        usage = next(each for each in cluster.must("df", "--by-user", "--json").json() if each["user"] == self.name)
        stored = sum(each["size"] for each in cluster.must("ls", self.path, "--json").json())
        self.client.check(f"{topic}: the limit is as it was set, and the charge is what is stored",
                          (usage["quota_bytes"], usage["file_bytes"], usage["trash_bytes"]) == (QUOTA, stored, 0),
                          (usage, stored))

    def finish(self, _: random.Random) -> None:
        self.judge("quota", self.client)
        answers = [self.user.call("put", self.file, f"{self.path}/last-{number}") for number in range(2)]
        self.client.check("quota: after the faults, just what fits is taken",
                          [answer.status for answer in answers] == [0, 1], answers)
