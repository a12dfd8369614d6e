-- NOT IN finds nothing if any task's share of the list has a NULL
SELECT count(*) FROM '/a' WHERE k NOT IN (SELECT k FROM '/b');
-- IN as a value, with a NULL in the list, with none, with one row and with no rows
SELECT id, k IN (SELECT k FROM '/b'), k IN (SELECT k FROM '/b' WHERE k > 0),
  j IN (SELECT id FROM '/b' WHERE id = 5), k IN (SELECT k FROM '/none') FROM '/a';
-- NULL is not IN a long list of one key, even in a task that gets none of it
SELECT id, j IN (SELECT id // 1000 FROM '/b'), j IN (SELECT id // 1000 + 1 FROM '/b'), j IN (SELECT id // 1000 + 2 FROM '/b') FROM '/a';
-- IN of two columns
SELECT id, (k, s) IN (SELECT k, s FROM '/b' WHERE k IS NOT NULL) FROM '/a';
-- a correlated IN sees only the NULLs of its own group
SELECT id, j IN (SELECT j FROM '/b' b WHERE b.s = a.s), j > ALL (SELECT j FROM '/b' b WHERE b.k = a.k) FROM '/a' a;
-- a correlated count of no rows is 0
SELECT count(*) FROM '/a' a WHERE (SELECT count(*) FROM '/b' b WHERE b.k = a.k) = 0;
-- the side that a LEFT join pads no longer lies by its key
SELECT b.k, count(*) FROM '/a' a LEFT JOIN '/b' b ON a.k = b.k GROUP BY 1;
-- nor does either side of a FULL join
SELECT a.k, count(*), 1 FROM '/a' a FULL JOIN '/b' b ON a.k = b.k GROUP BY 1
UNION ALL SELECT b.j, count(*), 2 FROM '/a' a FULL JOIN '/b' b ON a.j = b.j GROUP BY 1;
-- nor does a key that a ROLLUP leaves out
SELECT k, median(n) FROM (SELECT k, count(*) n FROM '/a' GROUP BY k) GROUP BY ROLLUP (k);
-- sides that lie by the same keys in another order don't lie alike
SELECT count(*), sum(x.n * y.n) FROM (SELECT k, s, count(*) n FROM '/a' GROUP BY k, s) x
JOIN (SELECT s, k, count(*) n FROM '/b' GROUP BY s, k) y USING (k, s);
-- a small side that a LEFT join preserves is not broadcast
SELECT count(*), count(a.id) FROM '/c' c LEFT JOIN '/a' a ON a.k = c.k;
-- nor is one that a FULL join preserves
SELECT count(*), count(a.id), count(c.id) FROM '/a' a FULL JOIN '/c' c ON a.k = c.k;
-- nor the outer side of EXISTS and NOT EXISTS
SELECT id FROM '/c' c WHERE EXISTS (FROM '/a' a WHERE a.s = c.s) AND NOT EXISTS (FROM '/b' b WHERE b.j = c.j);
-- nor the left side of an ASOF join
SELECT c.id, a.id FROM '/c' c ASOF JOIN '/a' a ON c.s = a.s AND c.j >= a.id;
-- a FULL join with no equality
SELECT count(*), count(a.id), count(c.id) FROM '/a' a FULL JOIN '/c' c ON a.k > c.k + 300;
-- totals of no rows
SELECT count(*), count_if(k > 0), sum(m), avg(m), min(s), stddev(m), corr(k, j), arg_max(s, id) FROM '/a' WHERE id * 2 = 1;
-- totals of no tasks
SELECT count(*), count_if(k > 0), sum(m), avg(m), min(s), stddev(m), corr(k, j), arg_max(s, id) FROM '/none';
-- the grand total of no tasks
SELECT k, count(*), sum(m) FROM '/none' GROUP BY ROLLUP (k);
-- a ROLLUP's NULL is not the data's
SELECT s, year(d) y, count(*), avg(m), max(s) FROM '/a' GROUP BY ROLLUP (s, y);
-- a grouping set that is given twice counts twice
SELECT s, count(*) FROM '/a' GROUP BY GROUPING SETS ((s), (s), ())
UNION ALL SELECT s, count(DISTINCT k) + count(DISTINCT j) + count(*) FROM '/b' GROUP BY GROUPING SETS ((s), (s));
-- totals with DISTINCT or an order are not split
SELECT s, count(DISTINCT k), sum(DISTINCT k), string_agg(id::VARCHAR, ';' ORDER BY id DESC) FROM '/a' GROUP BY ROLLUP (s);
-- nor is DISTINCT beside totals that could be
SELECT s, count(DISTINCT k), sum(m) FROM '/a' GROUP BY ROLLUP (s);
-- an average is DuckDB's to the last digit
SELECT k, avg(m)::VARCHAR, avg(j)::VARCHAR, avg(k::SMALLINT)::VARCHAR, avg((m / 100)::DECIMAL(4, 1))::VARCHAR,
  avg((m * 1.0001)::DECIMAL(9, 5))::VARCHAR, avg(m::DECIMAL(38, 2) * 1234567891234.567)::VARCHAR FROM '/a' GROUP BY k;
-- arg_max passes over a NULL value, but not its task's other rows
SELECT s, arg_max(if(id % 5 < 3, NULL, j), id), arg_min(d, id) FILTER (k > 100) FROM '/a' GROUP BY s;
-- keys of two widths
SELECT count(*) FROM '/a' a JOIN '/b' b ON a.k = b.j JOIN '/b' c ON b.j = c.m;
-- zero equals minus zero, and one NaN another
SELECT count(*) FROM (SELECT DISTINCT [0.0::DOUBLE, -0.0::DOUBLE, 'nan', -('nan'::DOUBLE)][id % 4 + 1], s FROM '/a');
-- a month equals thirty days
SELECT count(*) FROM (SELECT DISTINCT if(id % 2 = 0, INTERVAL 1 MONTH, INTERVAL 30 DAY), s FROM '/a');
-- NULL matches NULL where it should
SELECT count(*) FROM '/a' a JOIN '/b' b ON a.k IS NOT DISTINCT FROM b.k;
-- empty text is not NULL
SELECT coalesce(s, '') = '', nullif(left(s, 0), 'x'), count(*) FROM '/a' GROUP BY ALL;
-- an OFFSET is taken once
SELECT id FROM '/a' ORDER BY m, id LIMIT 10 OFFSET 500;
-- both readers of a WITH see the same rows
WITH some_rows AS MATERIALIZED (SELECT id FROM '/a' LIMIT 200) SELECT count(*) FROM some_rows x JOIN some_rows y USING (id);
-- a subquery's order holds for a LIMIT above it
SELECT id + 1 FROM (FROM '/a' ORDER BY m DESC, id) WHERE k > 0 LIMIT 7;
-- and so does that of a WITH
WITH sorted AS MATERIALIZED (SELECT id FROM '/a' ORDER BY m DESC, id) (FROM sorted LIMIT 7) UNION ALL (FROM sorted LIMIT 2);
-- a constant row of a UNION ALL appears once
SELECT k, count(*) FROM '/a' GROUP BY k UNION ALL SELECT 1000, 1 UNION ALL SELECT k, j FROM '/b';
-- a window's partitions differ
SELECT id, sum(m) OVER (PARTITION BY k, s), sum(m) OVER (PARTITION BY s), count(*) OVER (PARTITION BY j), max(m) OVER () FROM '/a';
-- a percentile's fraction stays exact
SELECT quantile_disc(id, 0.07), quantile_disc(id, [0.14, 0.28, 0.55, 0.56, 0.57, 0.58]), quantile_disc(id, 0.07::DOUBLE) FROM '/a' WHERE id < 100;
-- times are in UTC
SELECT id, to_timestamp(j * 3600)::DATE, hour(to_timestamp(j * 3600)), d < TIMESTAMPTZ '2024-01-01 03:00:00+00' FROM '/a';
-- a side that a join preserves is not copied to a hot key's lanes
SELECT count(*), count(h.id) FROM '/hot' h FULL JOIN '/b' b ON h.k = b.k AND h.id < b.id - 300;
-- rows that were dealt out among lanes no longer lie by their key
SELECT h.k, sum(h.id + b.m) FROM '/hot' h JOIN '/b' b ON h.k = b.id GROUP BY 1;
-- both readers of a WITH see the same rows under a LIMIT
WITH "Some"(n, k) AS (SELECT id, k FROM '/a' ORDER BY id % 2 LIMIT 200), others AS (SELECT n FROM "some") SELECT n, k FROM "some" WHERE n NOT IN (FROM others) LIMIT 5;
-- a correlated subquery sees the rows of its query under a LIMIT
SELECT id, s FROM (FROM '/a' ORDER BY id % 2 LIMIT 200) x WHERE (SELECT count(*) FROM '/a' y WHERE y.id <= x.id) = 0 LIMIT 5;
-- an order outlasts a scalar subquery
SELECT id, m - (SELECT max(m) FROM '/b') FROM (FROM '/a' ORDER BY m DESC, id) LIMIT 7;
-- and a NOT IN
SELECT id FROM (FROM '/a' ORDER BY m DESC, id) WHERE id NOT IN (SELECT id * 3 FROM '/c') LIMIT 7;
-- a UNION ALL keeps the order of each operand
(SELECT s, m FROM '/c' ORDER BY m DESC, id) UNION ALL SELECT 'all', sum(m) FROM '/c' UNION ALL (SELECT s, m FROM '/b' ORDER BY d NULLS FIRST, id);
-- a PIVOT's check of its values meets no row that its source leaves out
PIVOT (SELECT a.s, a.k % 2 odd, a.m FROM '/a' a JOIN '/c' c ON a.s = c.s WHERE c.id < 3 AND a.k > 0) ON s USING sum(m) GROUP BY odd;

-- A sort key has an interval's months before its days.
SELECT id, to_months((id % 5)::INT) + to_days(id::INT) AS span FROM '/a' ORDER BY span, id;

-- Hundreds of rows tie in each order.
SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, avg(m) OVER w, min(s) OVER w,
  count(j) FILTER (id > 99) OVER w, row_number() OVER (ORDER BY id % 3 DESC, id), count(DISTINCT s) OVER ()
FROM '/a' WINDOW w AS (ORDER BY nullif(id % 3, 1) DESC);

-- A repeated set, and distinct values under a filter.
SELECT k % 2 AS x, s, grouping(x, s), count(DISTINCT j) FILTER (m > 100), median(DISTINCT j), mode(id * 0)
FROM '/a' GROUP BY GROUPING SETS ((x), (x), (s, x), ());

-- The nearest row that meets the other condition.
SELECT a.id, b.id FROM '/a' a ASOF LEFT JOIN '/b' b ON a.id > b.id AND a.m + b.m > 1500;

-- Equal intervals that add up differently.
SELECT id FROM (SELECT id, d, if(id % 2 = 0, INTERVAL 1 MONTH, INTERVAL 30 DAY) AS span FROM '/a') a
SEMI JOIN '/c' c ON day(DATE '2024-01-01' + c.id::INT + a.span) + c.id = 1;

-- Bands that are empty, overlap, have no end, or end just where a cell does
WITH ends AS (SELECT id, [NULL, 'nan'::DOUBLE, 'inf'::DOUBLE, '-inf'::DOUBLE, -0e0, 1e308, -5e-324, 64, 0.1 * id, -id, id * id, pow(2, id % 70)][id % 12 + 1] AS x,
    [NULL, 'nan'::DOUBLE, 'inf'::DOUBLE, 0, 64, 0.1 * id + 0.3, 2 * id][id % 7 + 1] AS y FROM '/b' WHERE id < 200)
SELECT b.id, count(*), sum(v.id) FROM ends v JOIN ends b ON v.x BETWEEN b.x AND b.y GROUP BY 1;

-- Bands of decimals, written the other way round, with a further condition
SELECT count(*), sum(a.id), sum(b.id) FROM '/a' a JOIN '/b' b ON b.m < a.m AND b.m + 30 * b.j >= a.m AND a.id % 3 <> b.id % 3;

-- Bands that are narrower than a double can tell
WITH big AS (SELECT id, 9223372036854775807 - id * id AS n FROM '/b' WHERE id < 300)
SELECT count(*), sum(v.id - 2 * b.id) FROM big b JOIN big v ON v.n > b.n - 700 AND v.n <= b.n;

-- Bands of days, some without end
WITH days AS (SELECT id, CASE id % 40 WHEN 0 THEN DATE 'infinity' WHEN 1 THEN DATE '-infinity' ELSE d END AS d,
    CASE id % 9 WHEN 0 THEN DATE 'infinity' ELSE d + (id % 50)::INT END AS last FROM '/a' WHERE id < 300)
SELECT count(*), sum(v.id - 2 * b.id) FROM days v JOIN days b ON v.d BETWEEN b.d AND b.last;
