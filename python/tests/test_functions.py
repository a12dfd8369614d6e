"""farm.map and map_batches. The PCs have neither this module nor the package."""

import collections
import dataclasses
import functools
import os
import pickle
import subprocess
import sys
import time
import types
import unittest.mock
import venv
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal, localcontext
from pathlib import Path
from random import Random, getrandbits
from typing import Any

import cloudpickle  # type: ignore[import]
import deskfarm  # type: ignore[import]
import numpy  # type: ignore[import]
import pandas  # type: ignore[import]
import polars  # type: ignore[import]
import pyarrow as pa  # type: ignore[import]
from cluster import eventually, farm, states


@dataclasses.dataclass
class Year:
    seed: int
    loss: float


LOADING = 0


@functools.cache
def ways(steps: int) -> int:
    return 1 if steps < 2 else ways(steps - 1) + ways(steps - 2)


def simulate(seed: int) -> Year:
    return Year(seed, numpy.random.default_rng(seed).lognormal(size=1000).sum())


class Map(unittest.TestCase):
    def test_results_are_those_of_one_pc_in_order(self) -> None:
        self.assertEqual(farm.map(simulate, range(30)), [simulate(seed) for seed in range(30)])
        self.assertEqual(farm.map(lambda year: year.seed, map(simulate, range(5000)), tasks=2), list(range(5000)))
        self.assertEqual(farm.map(simulate, []), [])

    def test_results_of_many_kinds(self) -> None:
        plain = [None, b"", b"x" * 3_000_000, Decimal("1.10"), {date.min: (1, {2})}, collections.Counter("aab"), 2**99]
        self.assertTrue(farm.map(lambda item: item, plain, tasks=1) == plain)
        frame = pandas.DataFrame({"paid": [1.5, None], "day": pandas.to_datetime([0, 1])}, index=["N", "S"])
        frames = [frame, frame["paid"], polars.DataFrame({"n": [1, None]}), pa.table({"n": [1]})]
        for sent, back in zip(frames, farm.map(lambda item: item, frames, tasks=1)):
            self.assertTrue(back.equals(sent), back)
        self.assertEqual(farm.map(numpy.eye, [2])[0].tolist(), [[1, 0], [0, 1]])

    def test_pandas_values_are_taken_apart_and_built_again_unchanged(self) -> None:
        days = pandas.to_datetime(["2024-03-31", None])
        kinds = [[date.min, 1200], [(1, 2), (3, 4)], [{"a": 1}, {"b": {2}}], ["a", b"a"], [False, True], [2024, "n"],
                 ["a", None], [1.5, None], [2**70, 1], [pandas.NA, days[0]], days, days.tz_localize("Europe/London"),
                 days.to_period("M"), days - days, pandas.array([1, None]), pandas.cut([1, 9], 2), [[1], [2]],
                 pandas.Categorical([False, "a"]), pandas.interval_range(0, 2), [pandas.NaT, "a"],
                 pa.array([["a", "b"], []]).to_pandas()]
        frame = pandas.DataFrame({number: pandas.Series(values) for number, values in enumerate(kinds)})
        frames = [frame, frame[:0], frame[[]], frame.set_index([4, 5]), frame.set_axis([0] * len(kinds), axis=1)]
        frames += [pandas.DataFrame(numpy.eye(2, dtype=kind), columns=["a", 1]) for kind in ["bool", "uint8", "f4"]]
        frames += [frame[[7]].set_axis(pandas.Index(frame[kind])) for kind in frame]
        for sent in frames + [each.T for each in frames]:
            back = deskfarm._runs.read_message(deskfarm._results.dump(sent, []), [])
            pandas.testing.assert_frame_equal(back, sent, check_exact=True)

    def test_own_kinds_of_frames_and_series_keep_their_class_and_attributes(self) -> None:
        class Triangle(pandas.DataFrame):  # type: ignore[misc]
            def __init__(self, paid: list[int], line: str) -> None:
                super().__init__({"paid": paid})
                self.line = line

        class Factors(pandas.Series):  # type: ignore[misc]
            _metadata = ["tail"]

        def develop(paid: int) -> Any:
            factors = Factors([1.5], name="ratio")
            factors.tail, factors.attrs = 1.05, {"basis": "paid"}
            return Triangle([paid], "motor"), factors

        [(triangle, factors)] = farm.map(develop, [7])
        self.assertEqual((type(triangle), triangle.line, triangle.to_dict("list")), (Triangle, "motor", {"paid": [7]}))
        self.assertEqual((type(factors), factors.tail, factors.attrs, factors.name, factors.tolist()),
                         (Factors, 1.05, {"basis": "paid"}, "ratio", [1.5]))

    def test_frequencies_and_arrow_types_are_kept(self) -> None:
        working = numpy.busdaycalendar("1111001", ["2024-04-01"])
        steps = ["D", "QS-APR", "-2h", "W-WED", "bh", pandas.DateOffset(months=3)]
        steps.append(pandas.offsets.CDay(calendar=working))
        indexes = [pandas.date_range("2024-03-29", periods=3, freq=step, tz="Europe/London") for step in steps]
        for index in [*indexes, pandas.timedelta_range(0, periods=3), pandas.period_range("2024", periods=3, freq="M")]:
            sent = pandas.Series([Decimal("1.10"), None, 3], index, pandas.ArrowDtype(pa.decimal128(9, 2)))
            back = deskfarm._runs.read_message(deskfarm._results.dump(sent, []), [])
            self.assertEqual(list(back.index.shift(2)), list(index.shift(2)))
            pandas.testing.assert_series_equal(back, sent, check_exact=True)

    def test_a_function_that_dispatches_by_type_travels(self) -> None:
        @functools.singledispatch
        def loss(item: Any) -> Any:
            return item

        loss.register(Year, lambda year: year.loss)
        loss.register(list, lambda items: sum(map(loss, items)))
        self.assertEqual(farm.map(loss, [1, Year(0, 2.5), [3, Year(0, 4)]]), [1, 2.5, 7])
        self.assertEqual(farm.map(lambda item: item(Year(0, 5)), [loss, loss]), [5, 5])

    def test_a_field_that_has_no_default_has_none_on_a_pc(self) -> None:
        def required(_: int) -> list[str]:
            return [each.name for each in dataclasses.fields(Year) if each.default is dataclasses.MISSING]

        self.assertTrue(required(0))
        self.assertEqual(farm.map(required, [0]), [required(0)])

    def test_a_task_has_one_copy_of_everything(self) -> None:
        table = {"rate": 0}

        def apply(item: Any) -> Any:
            global LOADING
            LOADING = table["rate"] = 5
            return item()

        self.assertEqual(farm.map(apply, [lambda: LOADING, lambda: table["rate"], lambda: ways(80)]), [5, 5, ways(80)])

    def test_so_has_a_function_that_numba_compiles(self) -> None:
        @dataclasses.dataclass
        class CustomPickled:
            """As numba's, which these tests lack."""

            ctor: None
            states: Any

            def __reduce__(self) -> Any:
                return pickle.loads, (cloudpickle.dumps(types.SimpleNamespace(**vars(self))),)

        script: dict[str, Any] = {"__name__": "__main__", "RATE": 0}
        exec("def stress(rate):\n global RATE\n RATE = rate\n return compiled.states()", script)
        script["compiled"] = CustomPickled(None, eval("lambda: RATE", script))
        numba = {"numba.core.serialize": unittest.mock.Mock(_CustomPickled=CustomPickled)}
        with unittest.mock.patch.dict(sys.modules, numba):
            self.assertEqual(farm.map(script["stress"], [1, 2]), [1, 2])

    def test_decimals_are_rounded_as_the_caller_rounds_them(self) -> None:
        with localcontext() as context:
            context.rounding = ROUND_HALF_UP
            self.assertEqual(farm.map(lambda amount: round(amount, 1), [Decimal("4.25")]), [Decimal("4.3")])

    def test_a_result_holds_no_code(self) -> None:
        self.assertRaisesRegex(deskfarm.DatabaseError, "can't hold a builtins.print", farm.map, lambda _: print, [1])
        self.assertRaises(pickle.PickleError, deskfarm._results.load, pickle.dumps(print), None)

    def test_tasks_share_interpreters_and_nothing_else(self) -> None:
        def visit(_: int) -> tuple[int, int, bool]:
            used = hasattr(sys, "visited") or os.path.exists("visited")
            setattr(sys, "visited", True)
            Path("visited").touch()
            print("printed", sys.stdin.read())
            return os.getppid(), subprocess.Popen(["sleep", "600"]).pid, used

        interpreters, children, used = zip(*farm.map(visit, range(60)))
        self.assertLess(len(set(interpreters)), 30)
        self.assertFalse(any(used))
        eventually(lambda: not any(os.path.exists(f"/proc/{child}/cwd") for child in children))

    def test_no_two_tasks_draw_the_same_numbers(self) -> None:
        for draws in zip(*farm.map(lambda _: (getrandbits(99), numpy.random.bytes(12)), range(30))):
            self.assertEqual(len(set(draws)), 30)
        shared = numpy.random.default_rng(1)
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda _: shared.random(), [1])
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda rng: rng.random(), [shared] * 2)
        self.assertEqual(len(set(farm.map(lambda rng: rng.random(), shared.spawn(3)))), 3)
        seeds, bits = numpy.random.SeedSequence(1), numpy.random.PCG64(1)
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda _: len(seeds.spawn(1)), [1, 2])
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda _: bits.random_raw(), [1, 2])
        self.assertEqual(len(set(farm.map(lambda n: bits.jumped(n).random_raw(), [1, 2]))), 2)
        self.assertEqual(len(set(farm.map(lambda seed: numpy.random.default_rng(seed).random(), seeds.spawn(2)))), 2)
        own = shared.spawn(3)
        self.assertEqual(farm.map(lambda rng: rng.random() * len(own), own), [rng.random() * 3 for rng in own])

    def test_nor_if_an_item_holds_the_functions_generator_too(self) -> None:
        rng, seed = numpy.random.default_rng(1), numpy.random.SeedSequence(1)
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda _: rng.random(), [rng, 1, 2])
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda _: len(seed.spawn(1)), [seed, 1, 2])

    def test_items_may_share_a_seed_only_to_read_it(self) -> None:
        seed, bits = numpy.random.SeedSequence(1), numpy.random.PCG64(1)
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda own: len(own.spawn(1)), [seed] * 2)
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda own: own.random_raw(), [bits] * 2)
        self.assertEqual(farm.map(lambda own: own.entropy, [seed] * 2), [1, 1])

    def test_each_item_may_spawn_from_its_own_seed_in_a_list(self) -> None:
        seeds = numpy.random.SeedSequence(1).spawn(4)
        keys = farm.map(lambda n: seeds[n].spawn(2)[1].spawn_key, range(4), tasks=2)
        self.assertEqual(keys, [(n, 1) for n in range(4)])

    def test_seeds_and_generators_may_be_of_your_own_classes(self) -> None:
        class Seed(numpy.random.SeedSequence):  # type: ignore[misc]
            pass

        class Dice(Random):
            pass

        seed, dice = Seed(7), Dice(1)
        self.assertEqual(farm.map(lambda n: (seed.entropy, n), range(2)), [(7, 0), (7, 1)])
        self.assertEqual(farm.map(lambda own: own.entropy, [seed] * 2), [7, 7])
        self.assertEqual(farm.map(lambda _: dice.VERSION, range(2)), [Dice.VERSION] * 2)
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda _: len(seed.spawn(1)), [1, 2])
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda _: dice.random(), [1, 2])

    def test_no_two_items_of_one_task_may_spawn_from_one_seed(self) -> None:
        shared = numpy.random.SeedSequence(1)
        self.assertRaisesRegex(deskfarm.Error, "same numbers", farm.map, lambda n: n in (2, 3) and len(shared.spawn(1)),
                               range(6), tasks=1)


class Failures(unittest.TestCase):
    def test_an_exception_comes_with_its_traceback_and_its_item(self) -> None:
        def ratio(premium: int) -> float:
            return 1 / premium

        with self.assertRaisesRegex(deskfarm.DatabaseError, "(?s)line [0-9]+, in ratio.*ZeroDivisionError.*item 2: 0"):
            farm.map(ratio, [2, 1, 0])

    def test_a_function_that_ends_or_fills_its_process_fails(self) -> None:
        def fill(size: int) -> None:
            held = b"x" * size
            time.sleep(len(held))

        self.assertRaisesRegex(deskfarm.DatabaseError, "ended its process", farm.map, os._exit, [0])
        self.assertRaisesRegex(deskfarm.DatabaseError, "status 3", farm.map, os._exit, [3])
        self.assertRaisesRegex(deskfarm.DatabaseError, "out of memory", farm.map, fill, [10**8], memory="64MB")


class UnfitPcs(unittest.TestCase):
    @unittest.skipUnless(os.uname().machine == "x86_64", "only there are exits seen")
    def test_a_tool_that_is_missing_in_silence_does_not_shorten_a_result(self) -> None:
        tried = Path("tried").absolute()

        def echo(word: str) -> str:
            tool = "echo" if tried.exists() else "no-such-tool"
            tried.touch()
            return subprocess.check_output(f"{tool} {word} 2>/dev/null | cat", shell=True, text=True)

        self.assertEqual(farm.map(echo, ["whole"]), ["whole\n"])

    def test_a_function_can_use_the_pcs_own_cloudpickle(self) -> None:
        def doubled(n: int) -> object:
            from cloudpickle import dumps
            return pickle.loads(dumps(lambda: 2 * n))()

        self.assertEqual(farm.map(doubled, [1, 2]), [2, 4])

    def test_the_pcs_need_only_what_the_function_uses(self) -> None:
        venv.create("bare", symlinks=True)
        bare = os.path.abspath("bare/bin/python")
        self.assertEqual(farm.map(lambda n: n + 1, [1], python=bare), [2])
        self.assertRaisesRegex(deskfarm.DatabaseError, "(?s)bare/bin/python, can't run.*No module named 'numpy'",
                               farm.map, simulate, [1], python=bare)
        self.assertRaisesRegex(deskfarm.DatabaseError, "python9 is not installed", farm.map, abs, [1], python="python9")
        with unittest.mock.patch.dict(deskfarm._functions._runtime(), version=b"3.99"):
            self.assertRaisesRegex(deskfarm.DatabaseError, "made by Python 3.99", farm.map, abs, [1])


class Cancelling(unittest.TestCase):
    def test_cancelling_ends_the_function(self) -> None:
        def wait(folder: str) -> None:
            Path(folder, str(os.getpid())).touch()
            time.sleep(600)

        os.mkdir("waiting")
        with ThreadPoolExecutor() as threads, deskfarm.connect() as own:
            threads.submit(own.map, wait, [os.path.abspath("waiting")])
            eventually(lambda: os.listdir("waiting"))
        eventually(lambda: states("map wait") == ["cancelled"])
        eventually(lambda: not any(os.path.exists(f"/proc/{task}/cwd") for task in os.listdir("waiting")))


class MapBatches(unittest.TestCase):
    def test_no_time_is_taken_for_a_number_or_loses_its_date(self) -> None:
        for value, kind in [(timedelta(3), "BIGINT"), (1700000000, "TIMESTAMP"), (date(2024, 1, 2), "INT"),
                            (datetime(2024, 1, 2, 3), "TIME")]:
            with self.subTest(kind), self.assertRaisesRegex(deskfarm.DatabaseError, "can't hold"):
                farm.sql("SELECT 1").map_batches(lambda _: {"x": [value]}, f"x {kind}").to_arrow()

    def test_no_period_or_duration_becomes_a_count(self) -> None:
        import pandas
        year = pandas.Period("2024", "Y")
        for value, kind in [(year, "INT"), (year, "VARCHAR"), (timedelta(1), "VARCHAR")]:
            with self.subTest(kind), self.assertRaisesRegex(deskfarm.DatabaseError, "can't hold"):
                farm.sql("SELECT 1").map_batches(lambda _: pandas.DataFrame({"x": [value]}), f"x {kind}").to_arrow()

    def test_each_row_is_seen_once_with_the_values_of_the_call(self) -> None:
        farm.sql("SELECT range AS n, range % 7 AS kind FROM range(300000)").store("/numbers")
        totals = []
        for factor in [1, 2]:
            def step(batch: Any) -> Any:
                return {"total": [batch["n"].to_numpy().sum() * factor], "rows": [batch.num_rows]}
            query = farm.sql("SELECT n FROM '/numbers'" + " GROUP BY n" * (factor - 1), maps=3, reducers=2)
            totals.append(query.map_batches(step, "rows BIGINT, total DECIMAL(38,0)"))
        self.assertEqual([table.to_polars().sum().row(0) for table in totals],
                         [(300000, sum(range(300000)) * factor) for factor in [1, 2]])

    def test_a_function_may_give_any_kind_of_table(self) -> None:
        query = farm.sql("SELECT i, i * 0.01 AS paid, nullif(i % 3, 0)::TEXT AS t FROM range(70000) t(i) ORDER BY -i")
        expected = query.to_arrow()
        for function in [lambda batch: batch, pa.RecordBatch.to_pandas, pa.RecordBatch.to_pydict, polars.from_arrow]:
            self.assertEqual(query.map_batches(function, expected.schema).to_arrow(), expected)
        self.assertEqual(query.map_batches(lambda _: None, expected.schema).to_arrow(), expected[:0])
        self.assertEqual(len(farm.sql("SELECT 1 WHERE false").map_batches(lambda _: 1 / 0, "n INT").to_pandas()), 0)

    def test_rows_that_do_not_fit_the_schema_are_refused(self) -> None:
        for rows, message in [({"n": [1.5]}, "truncated"), ({"m": [1]}, "gave the columns")]:
            table = farm.sql("SELECT 1").map_batches(lambda _: rows, "n BIGINT")
            self.assertRaisesRegex(deskfarm.DatabaseError, message, table.to_arrow)

    def test_so_are_values_that_arrow_would_change_to_fit(self) -> None:
        noon, midnight = datetime(2024, 1, 2, 12), datetime(2024, 1, 2)
        for kind, misfit, fit in [("DATE", noon, midnight), ("DATE[]", [noon], [midnight]), ("HUGEINT", 1.5, 2.0),
                                  ("FLOAT", 1e300, 0.1), ("STRUCT(paid INT)", {"piad": 1}, {"paid": 1}),
                                  ("STRUCT(d DATE)", {"d": noon}, {"d": midnight}), ("BOOLEAN", 2, 1)]:
            with self.subTest(kind):
                good, bad = [farm.sql("SELECT 1").map_batches(lambda _: {"x": [value, None]}, f"x {kind}")
                             for value in (fit, misfit)]
                self.assertEqual(len(good.to_arrow()), 2)
                self.assertRaisesRegex(deskfarm.DatabaseError, "Column x", bad.to_arrow)
