"""The whole bed on one computer, with a network namespace and two cores for each PC. Disks aren't capped."""

import subprocess
import sys
from argparse import Namespace

from harness.office import Office, isolate, pinned
from harness.tools import ROOT

from .desk import TRUNK_BITS_PER_PC


def measure(options: Namespace) -> None:
    trunk = TRUNK_BITS_PER_PC * options.count
    office = Office(isolate(lambda: None), options.count, options.slots, capped=True, trunk=trunk)
    machines = office.scratch / "machines"
    machines.write_text("".join(f"pc{pc} {office.floor(pc)}\n" for pc in office.pcs))
    prefixes = {"master": pinned(office.spare_cores)} | {f"pc{pc}": office.on(pc) for pc in office.pcs}

    def everywhere(*step: object) -> None:
        begun = []
        for host, prefix in prefixes.items():
            words = (
                *(sys.executable, ROOT / "bench/desks", "--machines", machines, "--client", "master", "--host", host),
                *("--builds", options.builds, "--installed", options.installed or office.scratch / "builds"),
                *("--folder", office.scratch / host, "--records", options.records / host),
                *("--gb-each", options.gb_each, *step),
            )
            begun.append(subprocess.Popen([*prefix, *map(str, words)]))
        if any([each.wait() for each in begun]):
            raise SystemExit(f"{step[0]} failed")

    for store in dict.fromkeys(plan.store for plan in options.runs):
        everywhere("load", store)
    with office.caps():
        everywhere(
            *("run", "--seed", options.seed, "--exodus-seconds", options.exodus_seconds, "--limit", options.limit),
            *("--stated-trunk", options.stated_trunk or trunk),
            *(f"{plan.build}@{plan.store}:{plan.state}:{plan.shape}" for plan in options.runs),
        )
