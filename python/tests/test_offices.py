"""Functions in offices that PythonIT sets up, or strikes."""

import json
import multiprocessing
import os
import random
import subprocess
import sys
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import deskfarm  # type: ignore[import]
from cluster import command, eventually, farm, states


def wait_at(gate: Path) -> None:
    """Names this PC in the folder. PythonIT opens the gate once that PC and the leader have gone."""
    folders = Path.cwd().parts
    (gate / folders[folders.index("peers") + 1]).touch()
    while not (gate / "open").exists():
        time.sleep(0.05)


PAID: list[float] = []


def reserve(seed: int) -> float:
    PAID.append(random.Random(seed).random())
    return sum(PAID)


def reserving(folder: Path) -> Callable[[int], float]:
    def watched(seed: int) -> float:
        with (folder / "q4-calls").open("a") as calls:
            calls.write(f"{seed}\n")
        if seed == 50:
            wait_at(folder / "stored")
        if seed == 150 and not (folder / "q4-mended").exists():
            while not (folder / "stored" / "open").exists():
                time.sleep(0.05)
            raise ValueError("no rate")
        return reserve(seed)

    return watched


class Churn(unittest.TestCase):
    def test_map(self) -> None:
        gate = Path("map").absolute()

        def square(number: int) -> int:
            if number % 100 == 50:
                wait_at(gate)
            return number * number

        self.assertEqual(farm.map(square, range(200), tasks=64), [number * number for number in range(200)])

    def test_stored(self) -> None:
        """Its client is killed too, and one item fails until it is retried."""
        client = subprocess.Popen([sys.executable, "-c", "from test_offices import *; "
                                   "farm.map(reserving(Path.cwd()), range(200), output='/q4', name='q4')"])
        eventually(lambda: os.listdir("stored") or client.poll())
        client.kill()
        client.wait()
        eventually(lambda: states("q4") == ["failed"])
        [failed] = [job for job in json.loads(command("job", "list", "--json")) if job["name"] == "q4"]
        before = Path("q4-calls").read_text().split()
        Path("q4-mended").touch()
        command("job", "retry", str(failed["id"]))
        again = set(Path("q4-calls").read_text().split()[len(before):])
        self.assertEqual(len(again), 200 - failed["output_records"])
        self.assertGreater(failed["output_records"], 0)
        with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as new_processes:
            self.assertEqual(farm.results("/q4"), new_processes.map(reserve, range(200), chunksize=1))

    def test_map_batches(self) -> None:
        gate = Path("map_batches").absolute()

        def copy(batch: Any) -> Any:
            if 150_000 in batch["n"].to_numpy():
                wait_at(gate)
            return batch

        farm.sql("SELECT range AS n FROM range(300000)", one_task="200kB").store("/churned")
        copied = farm.sql("FROM '/churned'", maps=12).map_batches(copy, "n BIGINT").to_arrow()
        self.assertTrue(sorted(copied["n"].to_pylist()) == list(range(300_000)))


class Confined(unittest.TestCase):
    office = Path(os.environ["DESKFARM_PROFILE"]).parent.parent

    def test_a_function_cannot_open_its_peers_files(self) -> None:
        for peer in "abc":
            (self.office / peer / "private").touch()

        def read(office: Path) -> str:
            return (office / Path.cwd().relative_to(office).parts[0] / "private").read_text()

        self.assertRaisesRegex(deskfarm.DatabaseError, "PermissionError", farm.map, read, [self.office.resolve()])

    def test_a_function_can_have_processes_of_its_own(self) -> None:
        def total(numbers: list[int]) -> int:
            with multiprocessing.Pool(2) as pool:
                return sum(pool.map(int, numbers))

        self.assertEqual(farm.map(total, [[1, 2]] * 8), [3] * 8)

    def test_an_interpreter_serves_many_tasks_of_one_call(self) -> None:
        with deskfarm.connect(self.office / "bob.profile") as bob:
            first, other, again = (set(user.map(lambda _: os.getppid(), range(40))) for user in [farm, bob, farm])
        self.assertLess(len(first), 40)
        self.assertFalse(first & again)
        self.assertFalse(other & (first | again))

    def test_a_function_cannot_write_among_the_files_of_another(self) -> None:
        folders = set(farm.map(lambda _: os.getcwd(), range(40)))

        def written(folder: str) -> bool:
            try:
                Path(folder, "stray").touch()
                return True
            except OSError:
                return False

        self.assertFalse(any(farm.map(lambda _: any(map(written, folders)), range(40))))
