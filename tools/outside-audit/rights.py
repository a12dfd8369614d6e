"""An owner opens and closes a folder, to a colleague and to a group, while the colleague and a stranger read it."""
import random

from client import Answer, Client
from samples import write
from timeline import Timeline

SECRET = b"7310559"
REFUSAL = "is not shared with"


class Rights:
    def __init__(self, client: Client, label: str):
        self.client, self.path, self.group, self.name = client, f"/{label}-medical", f"{label}-team", f"{label}-bob"
        self.owner, self.stranger = client.add_user(f"{label}-ann"), client.add_user(f"{label}-eve")
        self.colleague = client.add_user(self.name)
        self.by_name, self.by_group = Timeline(client.now, False), Timeline(client.now, False)
        self.reads = 0
        self.source = write(client.folder / "local" / self.path[1:], {"a.csv": b"paid,policy\n" + SECRET + b",1\n"})
        self.owner.must("put", self.source, self.path)
        self.owner.must("snapshot", "create", self.path, "kept")
        client.must("group", "add", self.group, f"{label}-ann")
        self.owner.must("share", self.path, "--with", self.group)
        self.board = f"/{label}-board"
        self.owner.must("put", write(client.folder / "local" / self.board[1:], {"notice": b"open\n"}), self.board)
        self.owner.must("share", self.board, "--with", "everyone")

    def turn(self, draw: random.Random) -> None:
        by_name = draw.choice([False, True])
        for shared in (True, False):
            with (self.by_name if by_name else self.by_group).becoming(shared):
                if by_name:
                    self.owner.insist("share" if shared else "unshare", self.path, "--with", self.name)
                else:
                    self.client.insist("group", "add" if shared else "remove", self.group, self.name,
                                       done_if="is not in the group")
            self.judge("rights", self.read(self.colleague, draw))

    def read(self, user: Client, draw: random.Random) -> Answer:
        path = self.path + draw.choice(["", "/*.csv", "@kept"])
        answer = user.call(*draw.choice([("cat", path), ("head", path), ("sql", f"SELECT max(paid) FROM '{path}'")]))
        self.reads += user is self.colleague and SECRET in answer.out
        return answer

    def judge(self, topic: str, answer: Answer, moment: Answer | None = None) -> None:
        by_name, by_group = self.by_name.during(moment or answer), self.by_group.during(moment or answer)
        if REFUSAL in answer.error and not answer.out:
            self.client.check(f"{topic}: what is shared is not refused", False in by_name and False in by_group, answer)
        elif answer.out or self.client.served(answer):
            self.client.check(f"{topic}: what is closed is not read", True in by_name + by_group, answer)

    def pry(self, draw: random.Random) -> None:
        answer = self.read(self.stranger, draw)
        self.client.check("rights: a stranger reads nothing",
                          answer.status and SECRET not in answer.out + answer.error.encode(), answer)
        answer = self.colleague.call(*draw.choice([
            ("rm", f"{self.path}/a.csv"), ("put", str(self.source), f"{self.path}/more"),
            ("share", self.path, "--with", "everyone"), ("snapshot", "remove", self.path, "kept")]))
        self.client.check("rights: a reader changes nothing", answer.status, answer)

    def publish(self, draw: random.Random) -> None:
        output = f"{self.board}/{draw.getrandbits(40):x}"
        self.client.served(self.owner.call("sql", f"SELECT max(paid) FROM '{self.path}'", "--output", output))
        answer = self.stranger.call(*draw.choice([("cat", output), ("sql", f"FROM '{output}'")]))
        self.client.check("rights: an output in an open folder is as closed as its input",
                          answer.status and SECRET not in answer.out + answer.error.encode(), answer)

    def judge_record(self) -> None:
        recorded = sum(each["who"] == self.name and each["path"].startswith(self.path)
                       for each in self.client.must("admin", "reads", "--json").json())
        self.client.check("rights: every read is on record", recorded >= self.reads, f"{recorded} of {self.reads}")
