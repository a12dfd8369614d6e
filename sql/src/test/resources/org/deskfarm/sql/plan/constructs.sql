-- no table
SELECT 1, 'it''s', NULL, 2.50, 1e300;
-- constants of every type
SELECT id, [if(id = 0, NULL, COLUMNS(* EXCLUDE id))]::VARCHAR FROM (SELECT id, 'inf'::DOUBLE, '-inf'::DOUBLE, 'nan'::DOUBLE, -0.0::DOUBLE, 0.1::FLOAT, 5e-324,
  '\xAA''\x5C'::BLOB, UUID 'f0000000-0000-0000-8000-000000000001', TIME '24:00:00', TIME '01:02:03.00004', 'infinity'::DATE, DATE '0044-03-15 (BC)',
  DATE '12345-01-02', TIMESTAMP '1969-12-31 23:59:59.5', '-infinity'::TIMESTAMP, INTERVAL '-1 month 2 days -3 microseconds', {'a "b"': [1, NULL]},
  (1, 'x'), []::INT[], -1.5::DECIMAL(30, 2), 18446744073709551615::UBIGINT, -170141183460469231731687303715884105727, '', 'a' || chr(0) || '\b''', true FROM '/c');
-- a column twice, and all columns
SELECT id, id, * FROM '/a';
-- no column
SELECT count(*) FROM '/a', '/c';
-- nothing
SELECT s FROM '/a' WHERE false;
-- CASE, IN, BETWEEN and casts
SELECT id, CASE WHEN k IN (1, 2, 7) THEN 'x' WHEN k NOT IN (9, NULL) THEN 'y' WHEN m BETWEEN 1 AND 500 THEN s END, k + j BETWEEN 5 AND 90,
  TRY_CAST(right(s, 2) AS INT), TRY(ln(k)), k IS DISTINCT FROM j, NOT (k > 3 OR j < 4), nullif(k, 7) FROM '/a';
-- decimals
SELECT round(m, 1), round(m), round(m, -1), m / 3, m // 3, m % 7, m * m * m, -m, m + k, m - 0.001, trunc(m), ceil(m) FROM '/a';
-- structs and lists cross an exchange
SELECT {'k': k % 3, 'l': [s]} AS key, max((d, id))[2], list(id ORDER BY m, id), list(DISTINCT j ORDER BY j), min({'v': m}).v FROM '/a' GROUP BY 1;
-- moments
SELECT s, stddev(m), var_pop(m), sem(m), corr(k + j, j), covar_samp(k + j, j), regr_slope(k + j, j), regr_intercept(k + j + 1000, j), avg(sqrt(id)), avg(d) FROM '/a' GROUP BY s;
-- moments in two steps
SELECT id % 4, stddev(m), stddev_pop(m), var_pop(m), variance(m), sem(m), corr(k + j, j), covar_pop(k + j, j), covar_samp(k + j, j),
  regr_slope(k + j, j), regr_intercept(k + j, j), avg(sqrt(id)) FILTER (k > 0) FROM '/a' GROUP BY 1;
-- FILTER and HAVING
SELECT s, sum(m) FILTER (k > 100), count(*) FILTER (k IS NULL), bool_and(k > 0), bit_xor(j), first(j ORDER BY id), last(j ORDER BY m, id) FROM '/a' GROUP BY 1 HAVING count(*) > 20;
-- several distinct counts
SELECT s, count(DISTINCT k), count(DISTINCT j), sum(m) FROM '/a' GROUP BY 1;
-- percentiles
SELECT s, median(m), quantile_cont(m, 0.995), quantile_cont(j, [0.5, 0.25]), percentile_disc(0.3) WITHIN GROUP (ORDER BY m DESC), mad(j) FROM '/a' GROUP BY 1;
-- the ends of a descending percentile
SELECT percentile_cont(0) WITHIN GROUP (ORDER BY m DESC), percentile_cont([0, 0.5, 1]) WITHIN GROUP (ORDER BY m DESC) FROM '/a';
-- CUBE and GROUPING
SELECT s, k % 3 AS r, GROUPING(r, s), GROUPING(s), sum(m) FROM '/a' GROUP BY CUBE (s, r);
-- PIVOT
PIVOT (SELECT s, month(d) mo, m FROM '/a') ON mo IN (1, 2, 3) USING sum(m) GROUP BY s;
-- a wide PIVOT
PIVOT (SELECT s, day(d) n, m FROM '/a') ON n IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 40) USING sum(m), count(*) GROUP BY s;
-- UNPIVOT
UNPIVOT (SELECT id, k, j FROM '/a') ON k, j;
-- joins with no equality
SELECT count(*), sum(b.id) FROM '/a' a JOIN '/b' b ON a.k BETWEEN b.k AND b.k + 2 LEFT JOIN '/c' c ON a.j + c.j = 100 OR a.id = c.id;
-- SEMI and ANTI joins
SELECT a.id FROM '/a' a SEMI JOIN '/b' b ON a.k = b.k ANTI JOIN '/c' c ON a.m < c.m - 900;
-- an ASOF join by key
SELECT a.id, b.id FROM '/a' a ASOF JOIN '/b' b ON a.s = b.s AND a.j >= b.id;
-- an ASOF LEFT join with no key
SELECT a.id, b.id FROM '/a' a ASOF LEFT JOIN (FROM '/b' WHERE id % 2 = 0) b ON a.j + 30 < b.id;
-- a lateral join
SELECT c.id, top.id FROM '/c' c, LATERAL (SELECT id FROM '/a' a WHERE a.s = c.s ORDER BY m, id LIMIT 2) top;
-- VALUES
SELECT sum(m * rate), count(note) FROM '/a' JOIN (VALUES (1, 1.5, 'x'), (2, 2.25, NULL)) v(mo, rate, note) ON month(d) = mo;
-- VALUES that an outer join preserves
SELECT mo, count(id) FROM (VALUES (1), (13)) v(mo) LEFT JOIN '/a' ON month(d) = mo GROUP BY 1;
-- UNNEST in the SELECT
SELECT id, unnest([k, j]), unnest(string_split(s, ' ')) FROM '/a';
-- UNNEST and range in the FROM
SELECT id, x, y, z FROM '/b', unnest([k, j]) u(x), range(k % 3) r(y), unnest(['p', 'q']) v(z);
-- series of numbers
SELECT 1, * FROM range(1003) UNION ALL SELECT 2, * FROM range(700, -5, -3) UNION ALL SELECT 3, * FROM generate_series(-4, 500, 4)
UNION ALL SELECT 4, * FROM range(5, 5) UNION ALL SELECT 5, * FROM generate_series(3) UNION ALL SELECT 6, count(*) FROM range(2, 300)
UNION ALL SELECT 7, * FROM range(-9223372036854775807, 9223372036854775807, 4611686018427387904);
-- a series of dates
SELECT m::DATE, count(id) FROM generate_series(DATE '2023-01-01', DATE '2024-12-01', INTERVAL 1 MONTH) g(m)
LEFT JOIN (SELECT id, d FROM '/a') ON date_trunc('month', d) = m GROUP BY 1 ORDER BY 1;
-- DISTINCT ON
SELECT DISTINCT ON (s) s, id FROM '/a' ORDER BY s, m DESC, id;
-- set operations
(SELECT k FROM '/a' EXCEPT ALL SELECT k FROM '/b') UNION ALL (SELECT j FROM '/a' INTERSECT SELECT k FROM '/c') UNION ALL (SELECT k FROM '/b' UNION SELECT j FROM '/c');
-- QUALIFY
SELECT id FROM '/a' QUALIFY row_number() OVER (PARTITION BY k ORDER BY m DESC, id) <= 2;
-- ranks and neighbours
SELECT id, lag(m, 2, 0) OVER w, lead(s) OVER w, ntile(3) OVER w, dense_rank() OVER w, rank() OVER w, percent_rank() OVER w, cume_dist() OVER w,
  first_value(k) OVER w, nth_value(k, 2) OVER w, last_value(m IGNORE NULLS) OVER w, first_value(id ORDER BY j DESC, id) OVER w
FROM '/a' WINDOW w AS (PARTITION BY lower(s) ORDER BY d NULLS FIRST, id);
-- frames of ROWS and GROUPS
SELECT id, sum(m) OVER (PARTITION BY s ORDER BY id ROWS BETWEEN id % 3 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW),
  count(DISTINCT k) FILTER (j > 99) OVER (PARTITION BY s ORDER BY month(d) GROUPS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE TIES),
  sum(m) OVER (PARTITION BY s ORDER BY month(d) RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE GROUP),
  quantile_cont(m, 0.9) OVER (PARTITION BY s), string_agg(s, '-') OVER (PARTITION BY s ORDER BY id ROWS 1 PRECEDING) FROM '/a';
-- frames of RANGE
SELECT id, sum(m) OVER (PARTITION BY s ORDER BY k RANGE 50 PRECEDING), sum(m) OVER (PARTITION BY s ORDER BY k DESC RANGE BETWEEN 0 PRECEDING AND 20.5 FOLLOWING),
  count(*) OVER (PARTITION BY s ORDER BY d RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND INTERVAL 3 DAY FOLLOWING),
  count(*) OVER (PARTITION BY s ORDER BY d RANGE 30 PRECEDING), count(*) OVER (PARTITION BY s ORDER BY year(d) RANGE 1 PRECEDING),
  count(*) OVER (PARTITION BY s ORDER BY m RANGE BETWEEN 100 PRECEDING AND 0.005 PRECEDING) FROM '/a';
-- a large sort
FROM '/a' ORDER BY s DESC NULLS FIRST, m, d DESC, id;
-- a large sort by what is not shown
SELECT id FROM '/a' ORDER BY (k % 3) * 0.0::DOUBLE, [s], to_days(k % 40) + to_months(j % 2), -id;
-- an OFFSET alone
SELECT id FROM '/a' ORDER BY id DESC OFFSET 880;
-- slices
SELECT s[2:], s[-2:], s[:3], [k, j][2:], [k, j][:] FROM '/c';
-- distinct texts, joined
SELECT k % 5, string_agg(DISTINCT s, ', ' ORDER BY s), quantile_cont(DISTINCT j, 0.4) FROM '/a' GROUP BY 1;
-- the greatest LIMIT
SELECT id FROM '/c' ORDER BY id LIMIT 9223372036854775807 OFFSET 5;
