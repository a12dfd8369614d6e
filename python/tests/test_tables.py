"""Declared tables through the package."""

import unittest

import deskfarm  # type: ignore[import]
from cluster import farm


class TablesTest(unittest.TestCase):
    def test_a_change_runs_at_once_and_only_once(self) -> None:
        farm.sql("-- rates\nCREATE TABLE '/rates' (line VARCHAR NOT NULL, rate DECIMAL(5,3))")
        insert = farm.sql("INSERT INTO '/rates' VALUES (?, ?), ('home', NULL)", ["it's", 0.25])
        self.assertEqual((insert.rowcount, insert.to_arrow().to_pylist()), (2, [{"Count": 2}]))
        farm.sql("WITH new AS (SELECT $rate AS rate) UPDATE '/rates' t SET rate = new.rate FROM new WHERE line = $line",
                 {"rate": 1, "line": "home"})
        with self.assertRaisesRegex(deskfarm.Error, "NOT NULL"):
            farm.sql("UPDATE '/rates' SET line = NULL")
        cursor = farm.cursor()
        self.assertEqual(cursor.execute("SELECT sum(rate)::DOUBLE FROM '/rates'").fetchall(), [(1.25,)])
        self.assertEqual(cursor.execute("DELETE FROM '/rates' WHERE line = ?", ["it's"]).rowcount, 1)
        self.assertEqual(farm.sql("SELECT line AS \"delete\" FROM '/rates'").to_pandas()["delete"].tolist(), ["home"])
