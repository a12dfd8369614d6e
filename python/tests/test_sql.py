"""Queries through the package."""

import math
import os
import subprocess
import sys
import unittest
import uuid
import warnings
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

import deskfarm  # type: ignore[import]
import numpy  # type: ignore[import]
import pandas  # type: ignore[import]
import polars  # type: ignore[import]
from cluster import ENDLESS, command, eventually, farm, states

VALUES: dict[str, Any] = {
    "true": True,
    "(-128)::TINYINT": -128,
    "(-32768)::SMALLINT": -32768,
    "(-2147483648)::INTEGER": -2**31,
    "9007199254740993::BIGINT": 2**53 + 1,
    "255::UTINYINT": 255,
    "65535::USMALLINT": 65535,
    "4294967295::UINTEGER": 2**32 - 1,
    "18446744073709551615::UBIGINT": 2**64 - 1,
    "(-9007199254740993)::HUGEINT": -2**53 - 1,
    "170141183460469231731687303715884105727::HUGEINT": 2**127 - 1,
    "1.5::FLOAT": 1.5,
    "0.1::DOUBLE": 0.1,
    "(-0.1)::DECIMAL(4,2)": Decimal("-0.10"),
    "(-1234567890123456.78)::DECIMAL(18,2)": Decimal("-1234567890123456.78"),
    "-1234567890123456789012345678.0123456789": Decimal("-1234567890123456789012345678.0123456789"),
    "DATE '9999-12-31'": date(9999, 12, 31),
    "DATE '1500-03-01'": date(1500, 3, 1),
    "TIME '23:59:59.000001'": time(23, 59, 59, 1),
    "TIMESTAMP '1969-12-31 23:59:59.999999'": datetime(1969, 12, 31, 23, 59, 59, 999999),
    "TIMESTAMP '9999-12-31'": datetime(9999, 12, 31),
    "TIMESTAMPTZ '2024-03-31 01:30:00+02'": datetime(2024, 3, 31, 1, 30, tzinfo=timezone(timedelta(hours=2))),
    "INTERVAL '-2 days -3 microseconds'": -timedelta(days=2, microseconds=3),
    "''": "",
    "'Müller''s 😀 $a ?'": "Müller's 😀 $a ?",
    r"'\x00\xff'::BLOB": b"\0\xff",
    "[9007199254740993, NULL]": [2**53 + 1, None],
    "[['a', ''], [], NULL]": [["a", ""], [], None],
}
ONLY_IN_ANSWERS: dict[str, Any] = {
    "'f0000000-0000-0000-0000-000000000001'::UUID": "f0000000-0000-0000-0000-000000000001",
    "{a: 1.50, b: [DATE '2024-01-01']}": {"a": Decimal("1.50"), "b": [date(2024, 1, 1)]},
    "MAP {'a': 1}": [{"key": "a", "value": 1}],
}


def fetch(statement: str, parameters: object = None) -> Any:
    return farm.cursor().execute(statement, parameters).fetchall()


class Values(unittest.TestCase):
    def test_each_type_arrives_exactly_after_many_nulls(self) -> None:
        values = VALUES | ONLY_IN_ANSWERS
        columns = ", ".join(f"CASE i WHEN 200 THEN {sql} END AS c{place}" for place, sql in enumerate(values))
        statement = f"SELECT {columns} FROM range(201) t(i) ORDER BY i"
        frame = farm.sql(statement).to_pandas()
        self.assertTrue(frame[:200].isna().all(axis=None))
        ways = {
            "cursor": fetch(statement),
            "polars": farm.sql(statement).to_polars().rows(),
            "read_database": polars.read_database(statement, farm, infer_schema_length=None).rows(),
        }
        for rows in ways.values():
            self.assertEqual(rows[:200], [(None,) * len(values)] * 200)
        for way, rows in (ways | {"pandas": list(frame.itertuples(index=False))}).items():
            for (sql, expected), found in zip(values.items(), rows[200], strict=True):
                with self.subTest(way=way, sql=sql):
                    self.assertEqual(found, expected)
                    self.assertEqual(isinstance(found, float), isinstance(expected, float))

    def test_many_batches_keep_their_rows_and_their_order(self) -> None:
        table = farm.sql(
            "SELECT i, CASE WHEN i % 7 > 0 THEN repeat('x', i % 5) END, nullif(i % 3, 2) = 1, range(i % 4), i * 0.01"
            " FROM range(150001) t(i) ORDER BY i DESC", one_task="2MB").to_arrow()
        table.validate(full=True)
        self.assertGreater(len(table.to_batches()), 2)
        expected = [(i, "x" * (i % 5) if i % 7 else None, [False, True, None][i % 3], list(range(i % 4)),
                     Decimal(i) / 100) for i in range(150000, -1, -1)]
        self.assertTrue(list(zip(*table.to_pydict().values())) == expected)

    def test_an_empty_answer_keeps_its_columns_and_types(self) -> None:
        statement = "SELECT 1::BIGINT AS n, 1.5 AS paid, 'a' AS name, [1] AS codes, 1::HUGEINT AS total WHERE $any"
        some, none = farm.sql(statement, {"any": True}), farm.sql(statement, {"any": False})
        self.assertEqual(none.to_arrow(), some.to_arrow()[:0])
        self.assertEqual(none.to_polars().schema, some.to_polars().schema)
        pandas.testing.assert_frame_equal(none.to_pandas(), some.to_pandas()[:0])
        self.assertEqual(polars.read_database(statement.replace("$any", "false"), farm).shape, (0, 5))

    def test_what_python_cannot_hold_is_refused(self) -> None:
        for value in ["DATE 'infinity'", "INTERVAL 1 MONTH", "TIME '24:00:00'", "TIMESTAMP '-infinity'"]:
            with self.subTest(value), self.assertRaisesRegex(deskfarm.DataError, "Column odd"):
                farm.sql(f"SELECT {value} AS odd").to_pandas()
        for value in ["[INTERVAL 1 MONTH]", "{'t': [TIME '24:00:00']}", "TIMESTAMP 'infinity'", "[DATE 'infinity']",
                      "MAP {1: TIME '24:00:00'}"]:
            query = farm.sql(f"SELECT {value} AS odd")
            for read in [query.to_pandas, query.to_polars]:
                with self.subTest(value):
                    self.assertRaisesRegex(deskfarm.DataError, "Column odd", read)

    def test_an_interval_within_a_list_is_a_timedelta_too(self) -> None:
        query = farm.sql("FROM (VALUES (1, [{'s': INTERVAL 1 DAY}, NULL]), (2, NULL)) t(n, x) ORDER BY n")
        for frame in [query.to_pandas(), query.to_polars()]:
            self.assertEqual(frame["x"].to_list(), [[{"s": timedelta(1)}, None], None])

    def test_parameters_are_values_of_their_own_types(self) -> None:
        self.assertEqual(fetch("SELECT " + ", ".join("?" * len(VALUES)), list(VALUES.values())),
                         [tuple(VALUES.values())])
        key = uuid.UUID(int=7)
        given = [numpy.int64(2**62), numpy.bool_(True), numpy.datetime64("2024-01-02", "ns"), numpy.array([1, 2]),
                 pandas.Timestamp("2024-01-02"), pandas.NaT, math.inf, key, "7"]
        self.assertEqual(fetch("SELECT " + ", ".join("?" * len(given)), given),
                         [(2**62, True, datetime(2024, 1, 2), [1, 2], datetime(2024, 1, 2), None, math.inf, str(key),
                           "7")])
        self.assertEqual(fetch("SELECT 'a' = $none, 'a' IN $some, 'a' IN $no, 2 > $half",
                               {"none": None, "some": ["a", "b"], "no": [], "half": 1.5}), [(None, True, False, True)])

    def test_a_masked_parameter_is_null(self) -> None:
        self.assertEqual(fetch("SELECT ?", [numpy.ma.array([1.5, 2], mask=[False, True])]), [([1.5, None],)])

    def test_bad_parameters_are_refused(self) -> None:
        for parameters in [[], [1, 2], "a", [object()], [Decimal("NaN")], [2**200], [pandas.Timestamp(1)]]:
            with self.subTest(parameters), self.assertRaises(deskfarm.Error):
                fetch("SELECT ?", parameters)


class Queries(unittest.TestCase):
    def test_a_stored_answer_is_a_table(self) -> None:
        Path("paid").mkdir()
        Path("paid/may.csv").write_text("region,paid\nN,1.10\nS,2.25\nN,3.00\n")
        command("put", "paid", "/paid")
        command("put", "paid/may.csv", "/paid/_old.csv")
        with self.assertWarnsRegex(deskfarm.Warning, "_old.csv"):
            farm.sql("SELECT region, sum(paid) AS paid FROM '/paid' GROUP BY ALL").store("/totals")
        with self.assertRaisesRegex(deskfarm.ProgrammingError, "/totals"):
            farm.sql("SELECT 1").store("/totals")
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "pandas only supports")
            frame = pandas.read_sql("FROM '/totals' WHERE region = ?", farm, params=["N"], coerce_float=False)
        self.assertEqual(frame.to_dict("records"), [{"region": "N", "paid": Decimal("4.10")}])

    def test_a_cursor_keeps_to_db_api(self) -> None:
        with farm.cursor() as cursor:
            self.assertRaises(deskfarm.Error, cursor.fetchone)
            cursor.execute("SELECT i, 'a' AS name FROM range(4) t(i) ORDER BY i")
            self.assertEqual([column[:2] for column in cursor.description],
                             [("i", deskfarm.NUMBER), ("name", deskfarm.STRING)])
            self.assertEqual([cursor.fetchone(), cursor.fetchmany(2), list(cursor), cursor.fetchone()],
                             [(0, "a"), [(1, "a"), (2, "a")], [(3, "a")], None])

    def test_refusals_and_failures_say_why(self) -> None:
        self.assertRaisesRegex(deskfarm.ProgrammingError, "/absent", fetch, "FROM '/absent'")
        self.assertRaisesRegex(deskfarm.ProgrammingError, "random", fetch, "SELECT random()")
        self.assertRaisesRegex(deskfarm.DatabaseError, "x0", fetch, "SELECT ('x' || range)::INT FROM range(1)")

    def test_a_failure_after_some_rows_is_no_end(self) -> None:
        cursor = farm.cursor().execute("SELECT to_hours(i // 200000 * 3000000) FROM range(200001) t(i) ORDER BY i")
        self.assertEqual(cursor.fetchone(), (timedelta(0),))
        self.assertRaisesRegex(deskfarm.OperationalError, "cut short.*292 years", cursor.fetchall)
        self.assertRaises(deskfarm.Error, cursor.fetchall)

    def test_a_gateway_that_dies_cuts_the_answer_short_and_is_replaced(self) -> None:
        batches = farm.sql("SELECT repeat('x', 100 + range % 2) FROM range(1000000)").batches()
        next(batches)
        farm._gateway._process.kill()
        farm._gateway._process.wait()
        self.assertRaisesRegex(deskfarm.OperationalError, "cut short", list, batches)
        self.assertEqual(fetch("SELECT 1"), [(1,)])

    def test_queries_run_beside_one_that_closing_cancels(self) -> None:
        with ThreadPoolExecutor(5) as threads:
            with deskfarm.connect() as own:
                endless = threads.submit(own.sql(ENDLESS, name="closed").to_arrow)
                eventually(lambda: states("closed") == ["running"])
                answers = threads.map(lambda n: int(own.cursor().execute("SELECT ?", [n]).fetchone()[0]), range(20))
                self.assertEqual(list(answers), list(range(20)))
        self.assertRaises(deskfarm.OperationalError, endless.result)
        self.assertRaisesRegex(deskfarm.InterfaceError, "closed", own.sql("SELECT 1").to_arrow)
        eventually(lambda: states("closed") == ["cancelled"])

    def test_a_killed_program_leaves_no_query(self) -> None:
        script = f"import deskfarm; deskfarm.connect().sql({ENDLESS!r}, name='killed').to_arrow()"
        with subprocess.Popen([sys.executable, "-c", script]) as program:
            eventually(lambda: states("killed") == ["running"])
            program.kill()
        eventually(lambda: states("killed") == ["cancelled"])

    def test_connect_says_what_is_missing(self) -> None:
        self.assertRaisesRegex(deskfarm.OperationalError, "no.profile", deskfarm.connect, "no.profile")
        with mock.patch.dict(os.environ, DESKFARM_COMMAND="no-deskfarm"):
            self.assertRaisesRegex(deskfarm.InterfaceError, "no-deskfarm was not found", deskfarm.connect)
