"""Small jobs beside a big one: how long they take, and what they cost it."""

import itertools
import json
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from . import inputs, oracle
from .bed import Bed, check
from .farm import Farm

SMALL_GB = 0.2
RUNS_ALONE = 4
PAUSE_SECONDS = 1
LONG_TASK_SECONDS = 60
LONG_WAVES = 2


class Beside:
    def __init__(self, bed: Bed, farm: Farm, small_jobs: int) -> None:
        self.bed = bed
        self.farm = farm
        self.small_jobs = small_jobs
        self.numbers = itertools.count()
        self.outputs: dict[str, str] = {}
        small = bed.office.local / "small"
        inputs.claims(small, SMALL_GB)
        self.small_answer = oracle.expected_risk(small)
        farm.put(small, "/small")

    def measure(self) -> None:
        with self.bed.office.caps():
            alone = statistics.median([self._small() for _ in range(RUNS_ALONE)][1:])
            print(f"a small job alone: {alone:.2f} s")
            self._beside("the risk job", self._big, self._big(), alone)
            self._beside("long tasks", self._long, LONG_WAVES * LONG_TASK_SECONDS, alone)
        for output, expected in self.outputs.items():
            check(self.farm.fingerprint(output, self.bed.office.local), expected, "deskfarm")
        self.farm.remove("/beside")
        self.farm.remove("/small")

    def _beside(self, name: str, big: Callable[[], float], big_alone: float, small_alone: float) -> None:
        over = threading.Event()

        def back_to_back() -> list[float]:
            return [big() for _ in iter(over.is_set, True)]

        with ThreadPoolExecutor(1) as pool:
            bigs = pool.submit(back_to_back)
            smalls = []
            try:
                for _ in range(self.small_jobs):
                    time.sleep(PAUSE_SECONDS)
                    smalls.append(self._small() / small_alone)
            finally:
                over.set()
        lost = sum(seconds - big_alone for seconds in bigs.result())
        print(
            f"beside {name}, over alone: median {statistics.median(smalls):.2f}, worst {max(smalls):.2f}; "
            f"each cost it {lost / len(smalls):.2f} s | {' '.join(f'{each:.1f}' for each in smalls)}"
        )

    def _output(self) -> str:
        return f"/beside/{next(self.numbers)}"

    def _risk(self, source: str, expected: str, *options: str) -> float:
        output = self._output()
        self.outputs[output] = expected
        return self.farm.seconds("run", "risk", f"--input={source}", f"--output={output}", *options)

    def _small(self) -> float:
        return self._risk("/small", self.small_answer)

    def _big(self) -> float:
        return self._risk("/claims", self.bed.expected, *self.bed.risk_options)

    def _long(self) -> float:
        maps = LONG_WAVES * len(self.bed.office.cores)
        mapper = f"--mapper=sh -c 'cat >/dev/null; sleep {LONG_TASK_SECONDS}'"
        job = ("stream", "--input=/small", f"--output={self._output()}", mapper, "--reducers=0", f"--maps={maps}")
        report = json.loads(self.farm(*job, "--json"))
        print(f"long tasks: {report['maps']} maps in {report['seconds']:.1f} s")
        return float(report["seconds"])
