"""Simulations that last: stored results, retries, kept failures and shipped environments."""

import base64
import dataclasses
import enum
import functools
import json
import math
import multiprocessing
import os
import pickle
import random
import subprocess
import sys
import tarfile
import tempfile
import unittest.mock
import venv
import zipfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from datetime import date, datetime, time, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

import deskfarm  # type: ignore[import]
import numpy  # type: ignore[import]
import pyarrow as pa  # type: ignore[import]
from cluster import command, farm, states


@dataclasses.dataclass
class Year:
    seed: int
    loss: float


class Pair(NamedTuple):
    low: int
    high: int


class Line(enum.Enum):
    MOTOR = 1


SEEN: list[int] = []

# An Enum's member, a float, a named tuple and a dict, each of a class of the script's.
OF_0_6 = """
gAWVqwAAAAAAAABLACiMEWRlc2tmYXJtLl9yZXN1bHRzlIwKX293bl9jbGFzc5STlChLAIwIX19tYWluX1+UjAFMlE50lFKUTWcShZRSlGgCKEsBaAOM
AU2UTnSUUpRHP/gAAAAAAACFlIGUaAIoSwJoA4wBUJSMA2xvd5SMBGhpZ2iUhpR0lFKUSwFLAoaUgZRoAihLA2gDjAFUlE50lFKUKYGUjARwYWlklEsD
c3SUXZSHlC4="""


def note(file: Path, number: int) -> None:
    with file.open("a") as lines:
        lines.write(f"{number}\n")


def noted(file: Path) -> Counter[int]:
    return Counter(map(int, file.read_text().split()))


def install(name: str, **sources: str) -> str:
    """Gives the Python of a new environment with these modules."""
    venv.create(name, symlinks=True, system_site_packages=True)
    for module, source in sources.items():
        (next(Path(name).glob("lib/*/site-packages")) / f"{module}.py").write_text(source)
    return os.path.abspath(f"{name}/bin/python")


class Stored(unittest.TestCase):
    def test_keys_to_erase_may_lie_below_a_named_folder(self) -> None:
        farm.sql("CREATE TABLE '/erased' CLUSTER BY policy AS SELECT 'P1' AS policy")
        farm.put_frame({"policy": ["P1"]}, "/requests/day=1/keys")
        command("table", "erase", "/erased", "--keys", "/requests/day=1/keys")

    def test_a_later_process_reads_the_list(self) -> None:
        made = [Year(1, 2.5), Pair(1, 2), bytes(range(256)) * 5000, None, "a,\"b\"\n"]
        self.assertTrue(farm.map(lambda item: item, made, output="/runs/kinds") == made)
        self.assertTrue(farm.results("/runs/kinds") == made)
        program = "import deskfarm; a, b, *_ = deskfarm.connect().results('/runs/kinds'); print(a.loss, b.high)"
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program], text=True), "2.5 2\n")

    def test_an_output_is_replaced_only_on_request(self) -> None:
        farm.map(abs, [-1], output="/runs/twice")
        self.assertRaisesRegex(deskfarm.ProgrammingError, "exists", farm.map, abs, [-2], output="/runs/twice")
        self.assertEqual(farm.map(abs, [], output="/runs/twice", replace=True), [])
        self.assertEqual(farm.results("/runs/twice"), [])

    def test_what_is_no_whole_run_is_refused(self) -> None:
        farm.sql("SELECT 1 AS n").store("/runs/table")
        self.assertRaisesRegex(deskfarm.ProgrammingError, "not the results", farm.results, "/runs/table")
        farm.map(abs, range(9), output="/runs/cut")
        command("rm", "/runs/cut/part-00000.csv")
        self.assertRaisesRegex(deskfarm.ProgrammingError, "one whole map", farm.results, "/runs/cut")
        self.assertRaisesRegex(ValueError, "need an output", farm.map, abs, [1], detach=True)

    def test_stored_results_can_name_no_class_but_the_readers_own(self) -> None:
        forged = deskfarm._results.dump(subprocess.Popen, [subprocess.Popen])
        self.assertIsNot(deskfarm._runs.read_message(forged, None), subprocess.Popen)
        self.assertRaisesRegex(deskfarm.Error, "can't hold", deskfarm._runs.read_message, pickle.dumps(print), None)

    def test_a_retry_runs_only_what_has_not_finished(self) -> None:
        calls, mended = Path("calls").absolute(), Path("mended").absolute()

        def simulate(number: int) -> Any:
            note(calls, number)
            if number == 299 and not mended.exists():
                while len(noted(calls)) < 300:
                    pass
                raise ValueError("no rate")
            return Line.MOTOR, number

        run = farm.map(simulate, range(300), output="/runs/retried", detach=True)
        self.assertRaisesRegex(deskfarm.DatabaseError, "(?s)ValueError: no rate.*item 299", run.wait)
        failed, before = json.loads(command("job", "list", "--json"))[-1], noted(calls)
        self.assertEqual((failed["id"], failed["state"]), (run.job, "failed"))
        mended.touch()
        run.retry()
        self.assertEqual(run.results(), [(Line.MOTOR, number) for number in range(300)])
        self.assertEqual(len(noted(calls) - before), 300 - failed["output_records"])
        self.assertGreater(failed["output_records"], 0)

    def test_a_failure_can_be_kept(self) -> None:
        results = farm.map(lambda premium: 1 / premium, [2, 0, 4], errors="keep", output="/runs/kept")
        self.assertEqual(results, [0.5, deskfarm.Failure(1, "ZeroDivisionError", "division by zero", ""), 0.25])
        self.assertIn("in <lambda>", farm.results("/runs/kept")[1].traceback)
        self.assertEqual(states("map <lambda>")[-1], "committed")

    def test_but_not_what_a_pc_lacks(self) -> None:
        self.assertRaisesRegex(deskfarm.DatabaseError, "No module named", farm.map, __import__, ["no_such"],
                               errors="keep")

    def test_a_crash_or_a_hang_names_its_item(self) -> None:
        self.assertRaisesRegex(deskfarm.DatabaseError, "status 3.*item 7", farm.map,
                               lambda n: n == 7 and os._exit(3), range(9), tasks=1)
        self.assertRaisesRegex(deskfarm.DatabaseError, "nothing for.*item 2", farm.map,
                               lambda n: n == 2 and any(iter(int, 1)), range(3), tasks=1, task_timeout="2s")

    def test_a_functions_rows_are_stored_with_their_types(self) -> None:
        moment = datetime(2024, 2, 29, 1, 2, 3, 4)
        values: dict[str, list[object]] = {
            "BOOLEAN": [True, False], "TINYINT": [-128], "UBIGINT": [2**63 - 1], "FLOAT": [0.1],
            "DOUBLE": [0.1, 1e300, -0.0, float("inf"), 5e-324], "DECIMAL(9,2)": [Decimal("-1.10")],
            "DECIMAL(38,20)": [Decimal("1e-20"), Decimal(0)], "DATE": [date.min], "TIME": [time(1, 2, 3, 4)],
            "TIMESTAMP": [moment], "TIMESTAMPTZ": [moment.replace(tzinfo=timezone.utc)],
            "VARCHAR": ["", "a,\"b\"\r\n", "NULL", " é ", "007"], "BLOB": [b"", b"\x00\\,\xff"]}
        for kind, given in values.items():
            with self.subTest(kind):
                table = farm.sql("SELECT [1] AS unstorable").map_batches(lambda _: {"x": [None, *given]}, f"x {kind}")
                stored = table.store("/runs/typed", replace=True).results()
                self.assertEqual(repr(stored.to_arrow().to_pydict()), repr(table.to_arrow().to_pydict()))
        lists = farm.sql("SELECT 1").map_batches(lambda _: None, "x INT[]")
        self.assertRaisesRegex(deskfarm.ProgrammingError, "can't hold", lists.store, "/runs/lists")

    def test_odd_times_are_stored_as_they_are_or_not_at_all(self) -> None:
        for kind, values in [("DATE", "'infinity', '-infinity'"), ("TIMESTAMP", "'infinity', '-infinity'"),
                             ("TIMESTAMPTZ", "'infinity', '9999-12-31'"), ("TIME", "'24:00:00', '00:00:00'")]:
            with self.subTest(kind):
                query = farm.sql(f"SELECT unnest([{values}, NULL])::{kind} AS x")
                stored = query.map_batches(lambda batch: batch, f"x {kind}").store("/runs/odd", replace=True).results()
                self.assertEqual(stored.to_arrow()["x"], query.to_arrow()["x"])
        for value, kind in [("40000-01-01", "DATE"), ("infinity", "VARCHAR")]:
            table = farm.sql(f"SELECT DATE '{value}' AS x").map_batches(lambda batch: batch, f"x {kind}")
            self.assertRaisesRegex(deskfarm.DatabaseError, "can't", table.store, "/runs/too-odd")

    def test_no_time_in_a_frame_is_cut_to_fit_the_first(self) -> None:
        import pandas  # type: ignore[import]
        day, noon = date(2024, 1, 2), datetime(2024, 1, 2, 12)
        zoned = noon.replace(tzinfo=timezone.utc)
        mixtures: list[list[object]] = [
            [day, noon], [noon, zoned], [zoned, noon], [[day], [noon]], [{"at": day}, {"at": noon}], [zoned.timetz()],
            [noon, pandas.Timestamp(1)], [day, 20240102]]
        for mixed in mixtures:
            column = pandas.Series(mixed, dtype=object)
            for frame in [{"x": mixed}, column.to_frame("x"), pandas.DataFrame({"n": 1}, column)]:
                self.assertRaises(deskfarm.DataError, farm.put_frame, frame, "/runs/mixed")
        farm.put_frame({"a": [numpy.datetime64(noon)], "b": [pa.scalar(noon)], "c": [zoned], "d": [[day]]}, "/pure")
        farm.put_frame(pandas.DataFrame({"x": [day, datetime(2024, 1, 3), None]}), "/runs/mixed")
        self.assertEqual(farm.sql("FROM '/runs/mixed'").to_arrow()["x"].to_pylist(), [day, date(2024, 1, 3), None])

    def test_series_are_not_joined_against_their_labels(self) -> None:
        import pandas
        paid = pandas.Series([1, 2], ["home", "motor"])
        counted = paid.reset_index(drop=True)
        for one, other in [(paid, paid[::-1]), (paid, paid.rename(str.upper)), (counted, counted[::-1])]:
            self.assertRaisesRegex(deskfarm.DataError, "labels", farm.put_frame, {"a": one, "b": other}, "/runs/joined")
        farm.put_frame({"a": paid, "b": paid * 2, "c": counted}, "/runs/joined")
        self.assertEqual(farm.cursor().execute("FROM '/runs/joined'").fetchall(), [(1, 2, 1), (2, 4, 2)])

    def test_results_of_release_0_6_are_read_without_their_classes(self) -> None:
        _, (line, money, pair, totals), _ = deskfarm._runs.read_message(base64.b64decode(OF_0_6), None)
        self.assertEqual((line.args, money.args, pair.high, totals.items), ((4711,), (1.5,), 2, {"paid": 3}))

    def test_a_run_gives_only_its_own_results(self) -> None:
        first = farm.map(abs, [-1], output="/runs/latest", detach=True)
        self.assertEqual(first.results(), [1])
        farm.map(abs, [-2], output="/runs/latest", replace=True)
        self.assertRaisesRegex(deskfarm.Error, "no longer holds", first.results)
        table = farm.sql("SELECT 1").store("/runs/latest", replace=True)
        farm.sql("SELECT 2").store("/runs/latest", replace=True)
        self.assertRaisesRegex(deskfarm.Error, "no longer holds", table.results)

    def test_results_are_read_from_any_path(self) -> None:
        for path in ["/runs/seed=5", "/runs/item=3/result=a/q4", "runs/relative"]:
            with self.subTest(path):
                self.assertEqual(farm.map(abs, [-1, -2], output=path), [1, 2])

    def test_a_frame_is_stored_as_a_table(self) -> None:
        import pandas
        frame = pandas.DataFrame({
            "code": ["007", ""], "n": pandas.array([None, 2**60 + 1]), "rate": [Decimal("0.10"), None],
            "line": pandas.Categorical(["motor", None]), "at": pandas.to_datetime(["2024-02-29 01:02", None])})
        farm.put_frame(frame.set_index("code"), "/runs/frame")
        self.assertEqual(farm.cursor().execute("FROM '/runs/frame' ORDER BY n").fetchall(), [
            (2**60 + 1, None, None, None, ""), (None, Decimal("0.10"), "motor", datetime(2024, 2, 29, 1, 2), "007")])
        self.assertRaisesRegex(deskfarm.Error, "exists", farm.put_frame, {"n": [1]}, "/runs/frame")
        farm.put_frame(pa.table({"n": [1]})[:0], "/runs/frame", replace=True)
        self.assertEqual(farm.sql("FROM '/runs/frame'").to_arrow().to_pydict(), {"n": []})

    def test_a_total_row_and_intervals_are_labelled_by_text(self) -> None:
        import pandas
        bands, spelled = pandas.interval_range(0, 2), ["(0, 1]", "(1, 2]"]
        cases: list[tuple[Any, Any]] = [
            ([0, "Total"], ["0", "Total"]), ([date(2024, 1, 2), "Total"], ["2024-01-02", "Total"]),
            ([None, "Total"], [None, "Total"]), (bands, spelled), (pandas.CategoricalIndex(bands), spelled)]
        for number, (index, labels) in enumerate(cases):
            farm.put_frame(pandas.DataFrame({"paid": [1, 2]}, index), f"/runs/spelled{number}")
            rows = farm.cursor().execute(f"FROM '/runs/spelled{number}' ORDER BY paid").fetchall()
            self.assertEqual(rows, list(zip([1, 2], labels)))

    def test_a_frame_keeps_its_labels(self) -> None:
        import pandas
        frame = pandas.DataFrame({"rate": [4.1, 4.3]})
        for index, labels in [
                (pandas.date_range("2024-01-01", periods=2), [(datetime(2024, 1, 1),), (datetime(2024, 1, 2),)]),
                (pandas.period_range("2024", periods=2, freq="Q"), [("2024Q1",), ("2024Q2",)]),
                (pandas.Index(["min", "max"]), [("min",), ("max",)]), (pandas.Index([0.5, 1.0]), [(0.5,), (1.0,)]),
                (pandas.Index([7, 8], name=""), [(7,), (8,)]),
                (pandas.MultiIndex.from_tuples([(2024, 1), (2024, 2)]), [(2024, 1), (2024, 2)]),
                (pandas.Index([3, 9]), [(), ()])]:
            with self.subTest(index):
                farm.put_frame(frame.set_axis(index), "/runs/labels", replace=True)
                self.assertEqual([row[1:] for row in farm.cursor().execute("FROM '/runs/labels' ORDER BY 1")], labels)

    def test_stored_batches_are_retried_after_a_shuffle(self) -> None:
        mended = Path("scored").absolute()

        def score(batch: Any) -> Any:
            if 7 in batch["k"].to_numpy() and not mended.exists():
                raise KeyError("no such region")
            return {"k": batch["k"], "twice": batch["n"].to_numpy() * 2}

        farm.sql("SELECT range % 50000 AS k FROM range(300000)").store("/runs/rows")
        query = farm.sql("SELECT k, count(*) AS n FROM '/runs/rows' GROUP BY k", reducers=5, one_task="1kB")
        run = query.map_batches(score, "k BIGINT, twice BIGINT").store("/runs/scores", detach=True)
        self.assertRaisesRegex(deskfarm.DatabaseError, "no such region", run.wait)
        mended.touch()
        run.retry()
        totals = farm.sql("SELECT count(*), count(DISTINCT k), sum(twice) FROM '/runs/scores'").to_polars().row(0)
        self.assertEqual(totals, (50000, 50000, 600000))


class AsInANewProcess(unittest.TestCase):
    def test_no_item_sees_what_another_did(self) -> None:
        def visit(number: int) -> Any:
            SEEN.append(number)
            before = os.listdir(), numpy.geterr()["over"], os.environ.get("VISITED")
            Path("visited").touch()
            numpy.seterr(over="raise")
            os.environ["VISITED"] = "yes"
            return SEEN, before

        self.assertEqual(farm.map(visit, range(20), tasks=1), [([n], ([], "warn", None)) for n in range(20)])

    def test_nor_if_the_function_has_no_file(self) -> None:
        script: dict[str, Any] = {"numpy": numpy, "__name__": "__main__"}
        exec("def visit(_): return numpy.seterr(over='raise')['over']", script)
        self.assertEqual(farm.map(script["visit"], range(20), tasks=1), ["warn"] * 20)

    def test_nor_its_variables_caches_or_seeds(self) -> None:
        @dataclasses.dataclass
        class Book:
            claims: list[int]

            def add(self, claim: int) -> None:
                self.claims += [claim]

        book, opened = Book([]), functools.cache(lambda: [0])

        def compute(number: int) -> Any:
            if number % 5 == 0:
                random.seed(1)
                numpy.random.seed(1)
            SEEN.append(number)
            book.add(number)
            opened().append(number)
            return (SEEN, book, opened()), (random.gauss(0, 1), numpy.random.normal())

        seen, draws = zip(*farm.map(compute, range(20), tasks=1))
        self.assertEqual(list(seen), [([n], Book([n]), [0, n]) for n in range(20)])
        self.assertEqual(set(draws[::5]), {(random.Random(1).gauss(0, 1), numpy.random.RandomState(1).normal())})
        self.assertEqual(len(set(sum(draws, ()))), 2 * 17)

    def test_nor_if_they_change_a_packages_own_objects(self) -> None:
        def leap(_: int) -> int:
            import calendar
            days: list[int] = calendar.mdays  # type: ignore[attr-defined]
            days[2] += 1
            return days[2]

        def widen(_: int) -> float:
            numpy.polynomial.Chebyshev.domain[0] -= 1
            return float(numpy.polynomial.Chebyshev.domain[0])

        for function, first in [(leap, 29), (widen, -2)]:
            self.assertEqual(farm.map(function, range(20), tasks=1), [first] * 20)

    def test_nor_if_a_package_hands_them_its_own_objects(self) -> None:
        def close(_: int) -> int:
            from pandas.tseries.holiday import get_calendar  # type: ignore[import]
            rules = get_calendar("USFederalHolidayCalendar").rules
            rules.append(rules[0])
            return len(rules)

        self.assertEqual(len(set(farm.map(close, range(20), tasks=1))), 1)

    def test_what_an_item_leaves_in_its_folder_goes_whatever_its_modes(self) -> None:
        def lock(_: int) -> Any:
            found = os.listdir()
            os.makedirs("model/tables")
            Path("model/tables/rates").touch()
            os.chmod("model/tables", 0o555)
            os.chmod("model", 0)
            os.chmod(".", 0o555)
            return found

        # Root would ignore the modes.
        obeying = Path("obeying").absolute()
        dropped = "setpriv --bounding-set=-dac_override,-dac_read_search" * (os.geteuid() == 0)
        obeying.write_text(f'#!/bin/sh\nexec {dropped} {sys.executable} "$@"\n')
        obeying.chmod(0o755)
        self.assertEqual(farm.map(lock, range(3), tasks=1, python=str(obeying)), [[]] * 3)

    def test_nothing_is_compiled_ahead_once_numba_has_threads(self) -> None:
        compiled = unittest.mock.Mock(overloads={"int64": None})
        preloader = deskfarm._preloading.Preloader(deskfarm._preloading.Hints([], True, True, frozenset()))
        preloader._compiled, preloader._signatures = [compiled], [0]
        self.assertEqual(len(preloader.lesson().signatures), 1)
        threads = {"numba.np.ufunc.parallel": unittest.mock.Mock(_is_initialized=True)}
        with unittest.mock.patch.dict(sys.modules, threads):
            self.assertIsNone(preloader.lesson())

    def test_an_item_may_spawn_processes(self) -> None:
        def roots(method: str) -> Any:
            with ProcessPoolExecutor(1, multiprocessing.get_context(method)) as pool:
                return list(pool.map(math.sqrt, [4, 9]))

        self.assertEqual(farm.map(roots, ["spawn"]), [[2, 3]])

    def test_listed_packages_are_imported_ahead_and_draw_as_they_would(self) -> None:
        self.assertEqual(self.imports_of_a_package_that_draws("patsy"), 2)

    def test_other_packages_are_imported_by_each_item_and_draw_as_they_would(self) -> None:
        self.assertEqual(self.imports_of_a_package_that_draws("weather"), 30)

    def imports_of_a_package_that_draws(self, name: str) -> int:
        imports = Path(f"imports-of-{name}").absolute()
        python = install(f"drawing-{name}", **{name: f"""
import random, numpy
open("{imports}", "a").write("0\\n")
FREE = [random.Random(), numpy.random.default_rng(), numpy.random.RandomState()]
FIXED = [random.Random(5), numpy.random.default_rng(5), numpy.random.RandomState(5), random, numpy.random]
SEEDS = numpy.random.SeedSequence()
random.seed(5), numpy.random.seed(5)
"""})

        def draw(_: int) -> Any:
            package: Any = __import__(name)
            free = [*package.FREE, numpy.random.default_rng(package.SEEDS.spawn(1)[0])]
            return [each.random() for each in free], [each.random() for each in package.FIXED]

        free, fixed = zip(*farm.map(draw, range(30), tasks=1, python=python))
        self.assertEqual(len(set(sum(free, []))), 30 * 4)
        old, new = numpy.random.RandomState(5).random(), numpy.random.default_rng(5).random()
        self.assertEqual(list(fixed), [[random.Random(5).random(), new, old, random.Random(5).random(), old]] * 30)
        return noted(imports).total()

    def test_native_code_seeds_itself_for_each_item(self) -> None:
        import duckdb  # type: ignore[import]

        def imports_it(_: int) -> Any:
            import duckdb as own
            return own.sql("SELECT random()").fetchone()

        for draw in [imports_it, lambda _: duckdb.sql("SELECT random()").fetchone()]:
            self.assertEqual(len(set(farm.map(draw, range(6), tasks=2))), 6)

    def test_an_item_may_choose_what_it_imports(self) -> None:
        python = install("editions", tariff="EDITION = 1\n")
        Path("newer").mkdir()
        Path("newer/tariff.py").write_text("EDITION = 2\n")

        def edition(folder: str) -> Any:
            sys.path.insert(0, folder)
            return getattr(__import__("tariff"), "EDITION")

        self.assertEqual(farm.map(edition, ["/none", os.path.abspath("newer")] * 2, tasks=1, python=python), [1, 2] * 2)

    def test_a_function_may_hold_a_polars_frame(self) -> None:
        import polars  # type: ignore[import]
        rates = polars.DataFrame({"k": range(1000)}).with_columns(rate=polars.col("k") * 2)
        totals = farm.map(lambda n: rates.filter(polars.col("k") < n).group_by(True).sum()["rate"][0], [2, 3], tasks=1,
                          task_timeout="30s")
        self.assertEqual(totals, [2, 6])

    def test_what_items_share_is_sent_once_and_changed_by_none(self) -> None:
        curve = numpy.zeros(1_000_000)

        def shock(item: tuple[Any, int]) -> float:
            item[0][0] += item[1]
            return float(item[0][0])

        self.assertEqual(farm.map(shock, [(curve, n) for n in range(200)]), list(range(200)))


class Environments(unittest.TestCase):
    def test_a_whole_environment_brings_its_python(self) -> None:
        install("packed", mortality="RATE = 0.01\n")
        with tarfile.open("packed.tar.gz", "w:gz") as archive:
            archive.add("packed")

        def rate(_: Any) -> Any:
            return {"rate": [getattr(__import__("mortality"), "RATE")]}

        self.assertEqual(farm.map(rate, [1], env="packed.tar.gz", python="python9"), [{"rate": [0.01]}])
        table = farm.sql("SELECT 1").map_batches(rate, "rate DOUBLE", env=Path("packed.tar.gz"))
        self.assertEqual(table.to_arrow(), pa.table({"rate": [0.01]}))

    def test_each_job_gets_the_packages_that_it_shipped(self) -> None:
        for edition in [1, 2]:
            with zipfile.ZipFile("packages.zip", "w") as archive:
                archive.writestr("lapses/__init__.py", f"EDITION = {edition}\n")
            editions = farm.map(lambda _: getattr(__import__("lapses"), "EDITION"), range(9), env="packages.zip")
            self.assertEqual(editions, [edition] * 9)

    def test_what_is_no_archive_is_refused(self) -> None:
        self.assertRaisesRegex(deskfarm.ProgrammingError, "is no file", farm.map, abs, [1], env="no-such.tar")
        Path("environment.yml").write_text("dependencies: [numpy]\n")
        self.assertRaisesRegex(deskfarm.DatabaseError, "not a zip", farm.map, abs, [1], env="environment.yml")


class KnownBugs(unittest.TestCase):
    """PythonIT expects these to fail."""

    def test_other_views_follow_what_they_show(self) -> None:
        names, masked, rates = numpy.array(["a", None]), numpy.ma.zeros(2), {"motor": 1}
        views = names[:1], masked[:1], rates.values()

        def stress(_: int) -> Any:
            names[0], masked[0], rates["motor"] = "b", 5, 2
            return [next(iter(view)) for view in views]

        self.assertEqual(farm.map(stress, [0]), [["b", 5, 2]], "the views are stale")

    def test_a_method_finds_its_object_in_a_table(self) -> None:
        @dataclasses.dataclass(frozen=True)
        class Cell:
            line: str

            def loading(self) -> float:
                return loadings.get(self, 1.0)

        loadings: dict[Cell, float] = {Cell("motor"): 1.25}
        self.assertEqual(farm.map(lambda line: Cell(line).loading(), ["motor"]), [1.25], "the key is missed")

    def test_an_import_that_never_runs_does_no_harm(self) -> None:
        class Model:
            def run(self, seed: int) -> int:
                return 2 * seed

            def save(self) -> None:
                from database import link  # type: ignore[import]
                link.commit()

        with tempfile.TemporaryDirectory() as folder, unittest.mock.patch.object(sys, "path", [folder, *sys.path]):
            Path(folder, "database.py").write_text("import sqlite3\nlink = sqlite3.connect(':memory:')\n")
            Model().save()
            self.assertEqual(farm.map(Model().run, [1]), [2])

    def test_a_frame_keeps_an_unnamed_index_of_years(self) -> None:
        import pandas
        farm.put_frame(pandas.DataFrame({"paid": [10, 20]}, [2023, 2024]), "/runs/years")
        rows = farm.cursor().execute("FROM '/runs/years' ORDER BY paid").fetchall()
        self.assertEqual(rows, [(10, 2023), (20, 2024)], "the years are gone")
