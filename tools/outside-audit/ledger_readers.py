"""Every way to read the ledger. One reader has a driver, and loses and regains the right to read."""
import itertools
import random
import subprocess

from client import UNKNOWN, Answer, Client, wait_until
from gateway import Gateway, Refusal
from ledger import Ledger
from timeline import Timeline


class Readers:
    def __init__(self, client: Client, ledger: Ledger, label: str):
        self.client, self.ledger, self.top, self.guest = client, ledger, f"/{label}", f"{label}-guest"
        self.gateway = Gateway(client.add_user(self.guest), "--postgres-port", 0)
        self.shared, self.numbers = Timeline(client.now, True), itertools.count()
        ledger.owner.must("share", ledger.path, "--with", self.guest)
        self.snapshots: dict[str, Answer] = {}

    def query(self, draw: random.Random) -> None:
        reader, options = draw.choice([("a small query", ()), ("a query's job", ("--name", "ledger", "--maps", 3))])
        answer = self.ledger.clerk.call("sql", f"FROM '{self.ledger.path}'", *options)
        if self.client.served(answer):
            self.ledger.judge(reader, answer.out, answer)
        else:
            self.client.check("query: one that fails prints no rows", not answer.out, answer)

    def script(self, _: random.Random) -> None:
        output = f"{self.top}/copies/{next(self.numbers)}"
        answer = self.ledger.owner.call("stream", "--input", self.ledger.path, "--output", output, "--mapper", "cat",
                                        "--csv-columns", "id,amount", "--reducers", 2, "--current-input")
        if self.client.served(answer):
            self.ledger.judge("a script", self.ledger.owner.insist("cat", output).out.replace(b"\t", b""), answer)

    def fetch(self, _: random.Random) -> None:
        target = self.client.folder / "local" / f"{self.guest}-{next(self.numbers)}.csv"
        answer = self.ledger.clerk.call("get", "--table", self.ledger.path, target)
        if self.client.served(answer):
            self.ledger.judge("get", target.read_bytes(), answer)

    def snapshot(self, draw: random.Random) -> None:
        name = f"s{next(self.numbers)}"
        self.snapshots[name] = self.ledger.owner.insist("snapshot", "create", self.ledger.path, name, done_if="already")
        self.read_snapshot(draw.choice(sorted(self.snapshots)))

    def read_snapshot(self, name: str) -> None:
        answer = self.ledger.owner.insist("sql", f"FROM '{self.ledger.path}@{name}'")
        self.ledger.judge("a snapshot", answer.out, self.snapshots[name], answer)

    def turn_rights(self, draw: random.Random) -> None:
        shared = draw.random() < 0.7
        with self.shared.becoming(shared):
            self.ledger.owner.insist("share" if shared else "unshare", self.ledger.path, "--with", self.guest)

    def psql(self, *words: str) -> Answer:
        start = self.client.now()
        done = subprocess.run(["psql", "-X", "--csv", self.gateway.keys["postgres"], *words], capture_output=True,
                              start_new_session=True, timeout=400)
        answer = Answer(done.returncode, done.stdout, done.stderr.decode(), start, self.client.now())
        self.client.note(f"call psql -> {answer.status}", f"from {start:.2f}: {words} | {answer.error!r}")
        return answer

    def driver(self, draw: random.Random) -> None:
        statement = draw.choice(["SELECT * FROM {}", "SELECT id, sum(amount) FROM {} GROUP BY id",
                                 "SELECT id, b.amount FROM {0} a JOIN {0} b USING (id)"])
        answer = self.psql("-c", statement.format(f'"{self.ledger.path}"'))
        if "not shared" in answer.error:
            self.client.check("driver: what is shared is not refused", False in self.shared.during(answer), answer)
            return
        if "did not answer" in answer.error or "ask again" in answer.error:
            answer.status = UNKNOWN
        if self.client.served(answer):
            self.judge_guest("a driver", answer.out, answer)

    def bucket(self, draw: random.Random) -> None:
        start = self.client.now()
        try:
            text = self.gateway.get(f"/deskfarm-{draw.getrandbits(60):x}/.tables{self.ledger.path}.csv")
        except Refusal:
            return
        self.judge_guest("an S3 client", text, Answer(0, b"", "", start, self.client.now()))

    def judge_guest(self, reader: str, text: bytes, moment: Answer) -> None:
        self.client.check(f"table: {reader} doesn't read what is closed", True in self.shared.during(moment),
                          moment.start)
        self.ledger.judge(reader, text, moment)

    def finish(self, draw: random.Random) -> None:
        """Some snapshot is then restored, which must bring back just its rows."""
        self.ledger.judge("a small query", (last := self.client.must("sql", f"FROM '{self.ledger.path}'")).out, last)
        self.snapshot(draw)
        name = draw.choice(sorted(self.snapshots))
        self.ledger.owner.must("snapshot", "restore", self.ledger.path, name)
        restored = self.client.must("sql", f"FROM '{self.ledger.path}'")
        self.ledger.judge("a restored table", restored.out, self.snapshots[name], restored)
        self.ledger.judge_order()
        self.client.call("rm", "-r", "--purge", f"{self.top}/copies")
        if self.client.recoveries:
            self.client.must("admin", "recover", "--discard-unnamed")
        self.client.check("table: in the end nothing remains of erased rows", wait_until(
            120, lambda: not self.client.call("table", "erasures", self.ledger.path).status), "not after 120 s")
