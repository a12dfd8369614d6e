"""Functions in offices that PythonIT sets up, or strikes."""

import multiprocessing
import os
import time
import unittest
from pathlib import Path
from typing import Any

import deskfarm  # type: ignore[import]
from cluster import farm


def wait_at(gate: Path) -> None:
    """Names this PC in the folder. PythonIT opens the gate once that PC and the leader have gone."""
    folders = Path.cwd().parts
    (gate / folders[folders.index("peers") + 1]).touch()
    while not (gate / "open").exists():
        time.sleep(0.05)


class Churn(unittest.TestCase):
    def test_map(self) -> None:
        gate = Path("map").absolute()

        def square(number: int) -> int:
            if number % 100 == 50:
                wait_at(gate)
            return number * number

        self.assertEqual(farm.map(square, range(200), tasks=64), [number * number for number in range(200)])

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
