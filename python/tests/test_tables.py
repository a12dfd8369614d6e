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

    def test_only_a_plain_query_waits_to_be_read(self) -> None:
        farm.sql("CREATE TABLE '/claims' AS FROM range(2) t(claim)")
        delete = "DELETE FROM '/claims'"
        self.assertEqual(farm.sql(f"/* was /* it's */ */ {delete} WHERE claim = 0").rowcount, 1)
        for statement in [f"BEGIN; {delete}; COMMIT", f"SELECT 1; {delete}", "ALTER TABLE '/claims' ADD paid INT",
                          f"WITH gone AS ({delete} RETURNING *) FROM gone", f"EXPLAIN ANALYZE {delete}",
                          "SELECT 1 INTO copy", "COPY '/claims' TO '/copy'", "DELTE FROM '/claims'"]:
            with self.subTest(statement):
                self.assertRaises(deskfarm.Error, farm.sql, statement)
        for query in ["(FROM '/later');", "-- into\nSELECT ';', $$;$$, \"delete\", max(a) truncate FROM '/later'",
                      "WITH a AS (SELECT 1) /* ; /* ; */ ; */ FROM '/later'", "DESCRIBE '/later'"]:
            self.assertIs(type(farm.sql(query)), deskfarm.Query)
