"""The whole bed on one computer, with a network namespace and two cores standing in for each machine."""

import subprocess
import sys
from argparse import Namespace

from harness.office import Office, isolate, run
from harness.tools import ROOT

from . import table


def measure(options: Namespace) -> None:
    office = Office(isolate(lambda: None), options.count, 2, capped=False)
    machines = office.scratch / "machines"
    machines.write_text("".join(f"pc{pc} {office.floor(pc)}\n" for pc in office.pcs))
    shared = [
        *("--builds", options.builds, "--installed", office.scratch / "builds"),
        *(["--expected", options.expected] if options.expected else []),
        *("--machines", machines, "--client", "master", "--trunk", options.trunk, "--bed", options.bed),
        *("--gb", options.gb, "--peers-each", options.peers_each, "--slots", options.slots),
    ]

    def begin(host: str, prefix: list[str], step: str) -> subprocess.Popen[bytes]:
        own = ("--host", host, "--folder", office.scratch / host, "--records", options.records / host)
        words = [sys.executable, ROOT / "bench/fleet", *shared, *own, *step.split()]
        return subprocess.Popen([*prefix, *map(str, words)])

    for step in options.steps:
        rate = 100e9 if "load" in step else options.trunk
        for floor in (0, 1):
            run(f"tc qdisc replace dev trunk{floor} root tbf rate {rate:.0f}bit burst 256kb latency 50ms")
        begun = [begin("master", [], step), *(begin(f"pc{pc}", office.on(pc), step) for pc in office.pcs)]
        if any([each.wait() for each in begun]):
            raise SystemExit(f"the step `{step}` failed")
    table.show(options)
