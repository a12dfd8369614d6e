"""Stored simulations, whose client ends at once. Each item must count once, and see nothing of another."""
import json
import os
import random
import subprocess

from client import Answer, Client
from days import ROOT

PROGRAM = """
import json, random, sys, time, deskfarm
step, output, count = sys.argv[1], sys.argv[2], int(sys.argv[3])
seen = []
def computes(item):
    seen.append(item)
    time.sleep(0.05)
    return [seen, 1000 // (item % 50), random.Random(item).getrandbits(50)]
def forks(item):
    import os
    seen.extend(map(int, os.environ.get("SEEN", "").split()))
    os.environ["SEEN"] = str(item)
    return computes(item)
with deskfarm.connect() as farm:
    if step == "read":
        print(json.dumps([each.index if isinstance(each, deskfarm.Failure) else each for each in farm.results(output)]))
    else:
        print(farm.map(globals()[step], range(count), output=output, detach=True, errors="keep").job)
"""


class Simulations:
    def __init__(self, client: Client, label: str):
        self.client, self.top = client, f"/{label}/runs"

    def python(self, *words: object) -> Answer:
        client, start = self.client, self.client.now()
        variables = {"DESKFARM_PROFILE": str(client.profile), "DESKFARM_COMMAND": str(client.command),
                     "PYTHONPATH": str(ROOT / "python")}
        done = subprocess.run([ROOT / "target/analyst-tools/bin/python", "-Bc", PROGRAM, *map(str, words)],
                              capture_output=True, env=os.environ | variables, start_new_session=True, timeout=400)
        answer = Answer(done.returncode, done.stdout, done.stderr.decode(), start, client.now())
        client.note(f"call python -> {answer.status}", f"from {start:.2f}: {words} | {answer.error[-400:]!r}")
        return answer

    def run(self, draw: random.Random) -> bool:
        output, count = f"{self.top}/{draw.getrandbits(40):x}", draw.choice([1, 60, 400])
        submitted = self.python(draw.choice(["computes", "forks"]), output, count)
        if submitted.status:
            return False
        self.client.insist("job", "wait", int(submitted.out))
        wanted = [[[item], 1000 // (item % 50), random.Random(item).getrandbits(50)] if item % 50 else item
                  for item in range(count)]
        answer = next((each for each in (self.python("read", output, 0) for _ in range(5)) if not each.status), None)
        return self.client.check("simulation: each item gives once what a new process would",
                                 answer and json.loads(answer.out) == wanted, (output, answer and answer.out[:400]))
