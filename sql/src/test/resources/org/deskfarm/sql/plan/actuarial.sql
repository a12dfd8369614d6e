-- the risk query
WITH claims AS (
  SELECT policy_id, year(loss_date) AS loss_year, count(*) AS transactions, sum(paid_cents) AS paid, sum(txn_id) AS ids,
    max((txn_date, txn_id, reserve_cents))[3] AS reserve
  FROM '/claims' GROUP BY policy_id, loss_year, claim_id)
SELECT concat_ws(',', policy_id, loss_year, count(*), sum(transactions), sum(paid), sum(reserve), max(paid + reserve),
  sum(least(greatest(paid + reserve - 5000000, 0), 95000000)), sum(ids) % 18446744073709551616) AS line
FROM claims GROUP BY policy_id, loss_year;
-- totals by region and year
SELECT region, year(loss_date), sum(paid_cents) / 100 FROM '/claims' GROUP BY ALL ORDER BY ALL;
-- a triangle
PIVOT (SELECT year(loss_date) AS origin, date_diff('year', loss_date, txn_date) AS lag, paid_cents FROM '/claims' WHERE txn_date <= '2024-12-31')
ON lag IN (0, 1, 2, 3, 4) USING sum(paid_cents) ORDER BY origin;
-- the chain ladder
WITH triangle AS (
  SELECT line, year(loss_date) AS origin, year(txn_date) - origin AS lag,
    sum(sum(paid_cents)) OVER (PARTITION BY line, origin ORDER BY lag) AS paid
  FROM '/claims' WHERE year(txn_date) <= 2024 GROUP BY line, origin, year(txn_date)),
factors AS (
  SELECT a.line, a.lag, sum(b.paid) / sum(a.paid) AS factor
  FROM triangle a JOIN triangle b ON (a.line, a.origin) = (b.line, b.origin) AND b.lag = a.lag + 1 GROUP BY ALL),
tails AS (SELECT line, lag, exp(sum(ln(factor)) OVER (PARTITION BY line ORDER BY lag DESC)) AS tail FROM factors)
SELECT line, origin, paid, paid * coalesce(tail, 1) AS ultimate
FROM (FROM triangle QUALIFY lag = max(lag) OVER (PARTITION BY line, origin)) LEFT JOIN tails USING (line, lag) ORDER BY line, origin;
-- each claim's running total and change of reserve
SELECT txn_id, sum(paid_cents) OVER w, reserve_cents - lag(reserve_cents, 1, 0) OVER w, txn_date - lag(txn_date) OVER w
FROM '/claims' WINDOW w AS (PARTITION BY claim_id ORDER BY txn_date, txn_id);
-- reserves at each quarter's end
SELECT ends::DATE, sum(reserve_cents) FROM (FROM generate_series(DATE '2023-04-01', DATE '2025-01-01', INTERVAL 3 MONTH) q(ends), (SELECT DISTINCT claim_id FROM '/claims')) q
ASOF JOIN (SELECT claim_id, txn_date, arg_max(reserve_cents, txn_id) AS reserve_cents FROM '/claims' GROUP BY ALL) c ON c.claim_id = q.claim_id AND c.txn_date < q.ends
GROUP BY 1 ORDER BY 1;
-- twelve months to date
SELECT date_trunc('month', txn_date) AS paid_in, sum(sum(paid_cents)) OVER (ORDER BY paid_in RANGE INTERVAL 11 MONTH PRECEDING) FROM '/claims' GROUP BY 1;
-- value at risk, and the mean beyond it
WITH losses AS (SELECT line, sum(paid_cents) AS loss FROM '/claims' GROUP BY line, claim_id)
SELECT line, min(loss), avg(loss), stddev(loss) FROM losses a WHERE loss >= (SELECT quantile_cont(loss, 0.95) FROM losses b WHERE b.line = a.line) GROUP BY 1;
-- loss ratios, with policies that had no claim
SELECT coalesce(broker, 'all'), year(inception), round(100 * sum(paid) / 100 / sum(premium), 2), count(paid) / count(*)
FROM '/policies' LEFT JOIN (SELECT policy_id, sum(paid_cents) AS paid FROM '/claims' GROUP BY 1) USING (policy_id) GROUP BY ROLLUP (broker, year(inception));
-- premium earned in each year
SELECT y, sum((premium * (least(inception + 365, make_date(y + 1, 1, 1)) - greatest(inception, make_date(y, 1, 1))) / 365)::DECIMAL(14, 2))
FROM '/policies' JOIN range(2019, 2026) t(y) ON y BETWEEN year(inception) AND year(inception + 364) GROUP BY y ORDER BY y DESC;
-- layers of reinsurance
SELECT layer, count_if(loss > excess), sum(least(greatest(loss - excess, 0), cover)) FROM (SELECT sum(paid_cents) AS loss FROM '/claims' GROUP BY claim_id),
(VALUES ('first', 5e6::BIGINT, 5000000), ('second', 10000000, 40000000)) t(layer, excess, cover) GROUP BY 1;
-- the ten largest policies, and their share
SELECT policy_id, sum(paid_cents) AS paid, paid / sum(paid) OVER () FROM '/claims' GROUP BY 1 ORDER BY paid DESC LIMIT 10;
-- parts of dates
SELECT quarter(loss_date), strftime(loss_date, '%Y-%m'), extract(isodow FROM txn_date), last_day(loss_date), month(age(txn_date, loss_date)), count(*)
FROM '/claims' WHERE txn_date < current_date + INTERVAL 99 YEAR GROUP BY ALL;
-- claims with no policy
SELECT count(DISTINCT claim_id) FROM '/claims' WHERE policy_id NOT IN (SELECT policy_id FROM '/policies');
