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
-- a triangle whose columns are found from the data
PIVOT (SELECT year(loss_date) AS origin, date_diff('quarter', loss_date, txn_date) AS lag, paid_cents FROM '/claims') ON lag USING sum(paid_cents) ORDER BY origin;
-- the same for two columns, under a WITH
WITH paid AS (SELECT line, region, year(loss_date) AS y, paid_cents FROM '/claims')
PIVOT paid ON line, region USING sum(paid_cents) AS paid, count(*) AS n GROUP BY y;
-- the standard's PIVOT
FROM (SELECT line, region, paid_cents FROM '/claims') PIVOT (max(paid_cents) FOR line IN ('motor', 'home') GROUP BY region);
-- measures as rows
SELECT measure, line, sum(cents) FROM (UNPIVOT '/claims' ON paid_cents, reserve_cents INTO NAME measure VALUE cents) GROUP BY ALL;
-- the same by a lateral VALUES
SELECT measure, sum(cents) FROM '/claims' c CROSS JOIN LATERAL (VALUES ('paid', c.paid_cents), ('incurred', c.paid_cents + c.reserve_cents)) v(measure, cents) GROUP BY 1;
-- payments at the day's rate
SELECT currency, sum(paid_cents * rate), count(rate), count(*) FROM '/claims' c JOIN '/policies' USING (policy_id) ASOF LEFT JOIN (SELECT currency, day AS txn_date, rate FROM '/rates') USING (currency, txn_date) GROUP BY 1;
-- the next rate after an inception
SELECT policy_id, day FROM '/policies' p ASOF JOIN '/rates' r ON p.currency = r.currency AND p.inception < r.day;
-- a triangle squared by recursion
WITH RECURSIVE triangle AS (
  SELECT year(loss_date) AS origin, year(txn_date) - origin AS lag, sum(sum(paid_cents)) OVER (PARTITION BY origin ORDER BY lag)::DOUBLE AS paid
  FROM '/claims' WHERE year(txn_date) <= 2024 GROUP BY origin, year(txn_date)),
factors AS (SELECT a.lag, sum(b.paid) / sum(a.paid) AS factor FROM triangle a JOIN triangle b ON a.origin = b.origin AND b.lag = a.lag + 1 GROUP BY 1),
square AS (FROM triangle WHERE origin + lag = 2024 UNION ALL SELECT origin, lag + 1, paid * factor FROM square JOIN factors USING (lag))
FROM square ORDER BY 1, 2;
-- discount factors by recursion
WITH RECURSIVE curve(y, v) AS (SELECT 2019, 1.0::DOUBLE UNION ALL SELECT y + 1, v / 1.03 FROM curve WHERE y < 2030)
SELECT line, round(sum(paid_cents * v)) FROM '/claims' JOIN curve ON y = year(txn_date) GROUP BY 1;
-- chains of renewals
WITH RECURSIVE chain AS (SELECT policy_id, policy_id AS first_policy, 1 AS term FROM '/policies' WHERE renews IS NULL
  UNION ALL SELECT p.policy_id, first_policy, term + 1 FROM '/policies' p JOIN chain c ON p.renews = c.policy_id)
SELECT first_policy, max(term), sum(paid_cents) FROM chain LEFT JOIN '/claims' USING (policy_id) GROUP BY 1;
-- each policy's premium run off by recursion
WITH RECURSIVE runoff AS (SELECT policy_id, 0 AS m, premium AS unearned FROM '/policies' UNION ALL SELECT policy_id, m + 1, (unearned * 0.8)::DECIMAL(18, 2) FROM runoff WHERE m < 12)
SELECT m, sum(unearned) FROM runoff GROUP BY 1;
-- a recursion that only UNION ends
WITH RECURSIVE seen(n) AS (SELECT claim_id % 5 FROM '/claims' UNION SELECT n * 3 % 41 FROM seen) FROM seen;
-- a fund rolled forward, with subqueries and a total in the step
WITH RECURSIVE fund(y, balance) AS (SELECT 2019, sum(premium)::DECIMAL(38, 2) FROM '/policies' GROUP BY broker
  UNION ALL SELECT y + 1, (sum(balance) - (SELECT coalesce(sum(paid_cents), 0) * 0.01 FROM '/claims' WHERE year(txn_date) = y))::DECIMAL(38, 2)
  FROM fund WHERE y < (SELECT year(max(txn_date)) FROM '/claims') GROUP BY y) FROM fund;
-- exposure by month
SELECT m::DATE, sum(premium * (least(inception + 365, (m + INTERVAL 1 MONTH)::DATE) - greatest(inception, m::DATE)))
FROM '/policies', unnest(generate_series(date_trunc('month', inception), inception + 364, INTERVAL 1 MONTH)) t(m) GROUP BY 1 ORDER BY 1;
-- earning by twenty-fourths
SELECT date_trunc('year', inception + to_months(k::INT)), sum(premium * if(k IN (0, 12), 1, 2)) FROM (SELECT *, unnest(range(13)) AS k FROM '/policies') GROUP BY 1;
-- a pattern of payment, numbered
SELECT year(inception) + n - 1, sum(premium * share) FROM '/policies', unnest([0.5, 0.3, 0.2]) WITH ORDINALITY t(share, n) GROUP BY 1;
-- months with no claims
SELECT m::DATE, count(claim_id) FROM range(DATE '2018-06-01', DATE '2025-06-01', INTERVAL 1 MONTH) t(m) LEFT JOIN '/claims' ON loss_date >= m AND loss_date < m + INTERVAL 1 MONTH GROUP BY 1;
-- an annual aggregate limit that wears away
WITH ceded AS (SELECT claim_id, loss_date, least(greatest(sum(paid_cents) - 5000000, 0), 3000000) AS loss FROM '/claims' GROUP BY ALL)
SELECT claim_id, least(sum(loss) OVER w, 4e7::BIGINT) - least(sum(loss) OVER w - loss, 4e7::BIGINT) FROM ceded WINDOW w AS (PARTITION BY year(loss_date) ORDER BY loss_date, claim_id);
-- events, by a gap of three days
SELECT region, event, min(loss_date), sum(n) FROM (SELECT *, sum(starts) OVER (PARTITION BY region ORDER BY loss_date) AS event FROM (
  SELECT region, loss_date, count(*) AS n, coalesce(loss_date - lag(loss_date) OVER (PARTITION BY region ORDER BY loss_date) > 3, true)::INT AS starts FROM '/claims' GROUP BY 1, 2)) GROUP BY ALL;
-- percentiles of every kind
SELECT line, quantile_cont(paid_cents, [0.5, 0.995]), percentile_disc(0.9) WITHIN GROUP (ORDER BY paid_cents DESC), median(txn_date), mad(paid_cents),
  quantile_disc(paid_cents, 0.7) FILTER (region = 'north'), round(skewness(paid_cents), 8) FROM '/claims' GROUP BY ROLLUP (line);
-- an exceedance curve
SELECT loss, rank() OVER w, cume_dist() OVER w, ntile(10) OVER (ORDER BY loss, claim_id), avg(loss) OVER w, loss / sum(loss) OVER (), quantile_cont(loss, 0.99) OVER ()
FROM (SELECT claim_id, sum(paid_cents) AS loss FROM '/claims' GROUP BY 1) WINDOW w AS (ORDER BY loss DESC);
-- tail values at several levels
WITH var AS (SELECT unnest([0.9, 0.99]) AS level, unnest(quantile_disc(paid_cents, [0.9, 0.99])) AS edge FROM '/claims')
SELECT level, edge, (SELECT avg(paid_cents) FROM '/claims' WHERE paid_cents >= edge) FROM var;
-- each row's share of everything
SELECT txn_id, paid_cents / sum(paid_cents) OVER (), count(*) OVER (), max(txn_date) OVER (PARTITION BY line), count(DISTINCT policy_id) OVER (PARTITION BY region) FROM '/claims';
-- moving windows
SELECT txn_id, median(paid_cents) OVER (PARTITION BY line ORDER BY txn_id ROWS BETWEEN 3 PRECEDING AND 3 FOLLOWING EXCLUDE CURRENT ROW),
  last_value(region IGNORE NULLS) OVER (PARTITION BY policy_id ORDER BY txn_id), count(*) OVER (ORDER BY txn_date GROUPS 2 PRECEDING) FROM '/claims';
-- frequency and severity
SELECT line, region, grouping(line, region), count(DISTINCT claim_id), count(DISTINCT policy_id) FILTER (paid_cents > 2e6), sum(DISTINCT reserve_cents), count(DISTINCT (policy_id, year(loss_date))),
  sum(paid_cents) / count(DISTINCT claim_id) FROM '/claims' GROUP BY CUBE (line, region);
-- each policy's two largest payments
SELECT p.policy_id, txn_id FROM '/policies' p LEFT JOIN LATERAL (FROM '/claims' c WHERE c.policy_id = p.policy_id ORDER BY paid_cents DESC, txn_id LIMIT 2) ON true;
-- claims soon after another
SELECT count(DISTINCT claim_id) FROM '/claims' a WHERE txn_id % 5 = 0 AND EXISTS (FROM '/claims' b WHERE b.policy_id = a.policy_id AND b.claim_id <> a.claim_id AND a.loss_date - b.loss_date BETWEEN 0 AND 30)
  AND paid_cents > ALL (SELECT reserve_cents FROM '/claims' c WHERE c.claim_id = a.claim_id);
-- policies that claimed in one year and not the next
(SELECT policy_id, region FROM '/claims' WHERE year(txn_date) = 2022 EXCEPT ALL SELECT policy_id, region FROM '/claims' WHERE year(txn_date) = 2023)
UNION ALL BY NAME (SELECT policy_id FROM '/claims' INTERSECT SELECT renews FROM '/policies');
-- a reconciliation
SELECT policy_id, paid, premium FROM (SELECT nullif(policy_id, 'P7') AS policy_id, sum(paid_cents) AS paid FROM '/claims' GROUP BY 1) FULL JOIN '/policies' USING (policy_id) WHERE paid IS NULL OR premium IS NULL;
-- NOT IN with a NULL
SELECT policy_id NOT IN (SELECT renews FROM '/policies'), count(*) FROM '/claims' GROUP BY 1;
-- a trend of severity
SELECT line, round(regr_slope(ln(paid_cents), year(loss_date)), 9), round(regr_r2(paid_cents, reserve_cents), 9), round(geomean(paid_cents), 3), weighted_avg(paid_cents, reserve_cents), round(kurtosis(paid_cents), 8)
FROM '/claims' WHERE paid_cents > 0 GROUP BY 1;
-- bands of size
SELECT line, histogram(paid_cents // 1000000), histogram(region)['north'] FROM '/claims' GROUP BY 1;
-- present values over lists
SELECT line, list_sum(list_transform(flows, lambda flow, t: flow / pow(1 + len(line) / 100, t))), list_reduce(flows, lambda a, b: a * 2 + b), [x FOR x IN flows IF x > 1e8], list_max(flows)
FROM (SELECT line, list(paid ORDER BY y) AS flows FROM (SELECT line, year(txn_date) AS y, sum(paid_cents) AS paid FROM '/claims' GROUP BY ALL) GROUP BY 1);
-- each policy's lines and latest state
SELECT policy_id, string_agg(DISTINCT line, '/' ORDER BY line), array_to_string(list(DISTINCT region ORDER BY region), '+'), last(reserve_cents ORDER BY txn_date, txn_id), max_by(txn_id, (paid_cents, txn_id), 2), max({'day': txn_date, 'id': txn_id}).id
FROM '/claims' GROUP BY 1;
-- each claim's latest row
SELECT DISTINCT ON (claim_id) * EXCLUDE (region) REPLACE (paid_cents / 100 AS paid_cents) FROM '/claims' ORDER BY claim_id, txn_date DESC, txn_id;
-- delays, and fiscal years
SELECT year(loss_date + INTERVAL 9 MONTH), time_bucket(INTERVAL 6 MONTH, loss_date), avg(age(txn_date, loss_date)), max(txn_date::TIMESTAMP - loss_date::TIMESTAMP), avg(txn_date), sum(date_sub('month', loss_date, txn_date)), min(COLUMNS('.*_cents')) FROM '/claims' GROUP BY 1, 2;
-- losses outside their cover
SELECT broker, count(*) FILTER (loss_date NOT BETWEEN inception AND inception + INTERVAL 1 YEAR), bool_or(region IS NULL), product(1 + sign(paid_cents) * 0) FROM '/claims' RIGHT JOIN '/policies' USING (policy_id) GROUP BY 1;
-- a curve with its gaps filled
SELECT d, fill(rate::DOUBLE) OVER (ORDER BY d) FROM range(DATE '2020-01-01', DATE '2020-06-01', INTERVAL 1 DAY) t(d) LEFT JOIN '/rates' ON day = d AND currency = 'USD';
-- the largest hundredth
SELECT avg(paid_cents) FROM (FROM '/claims' ORDER BY paid_cents DESC LIMIT 1%);
-- the same by a subquery
SELECT avg(paid_cents) FROM (FROM '/claims' ORDER BY paid_cents DESC LIMIT (SELECT ceil(count(*) * 0.005)::INT FROM '/claims'));
-- a summary of subqueries
FROM (VALUES ('claims', (SELECT count(*) FROM '/claims')), ('policies', (SELECT count(*) FROM '/policies'))) t(what, n);
-- a bootstrap by hashes
SELECT quantile_cont(total, 0.9), stddev(total) FROM (SELECT sum(paid_cents * (hash(txn_id, trial) % 3)::INT) AS total FROM '/claims', range(20) t(trial) GROUP BY trial);
-- columns from a subquery, among comments
WITH a AS (SELECT line, region, 'pivot (on' AS "on" FROM '/claims')
, b AS MATERIALIZED (FROM a) PIVOT b /* on ( */ ON line IN (SELECT DISTINCT line FROM '/claims' ORDER BY 1 DESC), -- using )
  "on" IN ('pivot (on') ORDER BY region;
-- one recursion read by the rounds of another
WITH RECURSIVE curve(y, v) AS (SELECT 1, 100 UNION ALL SELECT y + 1, v - 3 FROM curve WHERE y < 6),
lives(y, policy_id, n) AS (SELECT 1, policy_id, 1000000 FROM '/policies' UNION ALL SELECT lives.y + 1, policy_id, n * v // 100 FROM curve JOIN lives USING (y))
SELECT y, sum(n) FROM lives GROUP BY 1;
-- rounds that rank their rows
WITH RECURSIVE r(round, id) AS (SELECT 0, txn_id FROM '/claims' UNION ALL SELECT round + 1, id FROM r QUALIFY row_number() OVER (ORDER BY id) % 3 = 0) SELECT round, sum(id) FROM r GROUP BY 1;
-- rounds that read the last one twice
WITH RECURSIVE r(round, id) AS (SELECT 0, txn_id FROM '/claims' UNION ALL SELECT round + 1, a.id // 2 FROM r a JOIN r b USING (round) WHERE b.id = a.id + 1 AND a.id % 2 = 0) SELECT round, sum(id) FROM r GROUP BY 1;
-- each claim's payments, numbered
SELECT claim_id, n, cents, list_transform([1, 2], lambda x: list_filter(payments, lambda y: y * x > cents))
FROM (SELECT claim_id, list(paid_cents ORDER BY txn_id) FILTER (region = 'north') AS payments FROM '/claims' GROUP BY 1), unnest(payments) WITH ORDINALITY t(cents, n);
