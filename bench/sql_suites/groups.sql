-- Groupings and joins of the kinds in H2O's benchmark of data frames. It is no result of that benchmark.
-- {rows} is five million for each unit of --scale. Large answers are totalled, so that they can be compared.
COPY (
  SELECT 'line' || hash(i, 1) % 100 AS line, 'peril' || hash(i, 2) % 100 AS peril,
    'broker' || lpad((hash(i, 3) % ({rows} // 100))::VARCHAR, 9, '0') AS broker, (hash(i, 4) % 100)::INTEGER AS branch,
    (hash(i, 5) % 100)::INTEGER AS desk, (hash(i, 6) % ({rows} // 100))::INTEGER AS scheme, (i * 7654319 % {rows})::INTEGER AS policy,
    (hash(i, 7) % 5 + 1)::INTEGER AS cars, (hash(i, 8) % 15 + 1)::INTEGER AS years, (hash(i, 9) % 6400000) / 64 AS premium
  FROM range({rows}) t(i)) TO '{folder}/sales.parquet';
COPY (SELECT i::INTEGER AS branch, 'town' || i AS town, i / 4 AS loading FROM range(90) t(i)) TO '{folder}/branches.parquet';
COPY (
  SELECT i::INTEGER AS scheme, 'broker' || lpad(i::VARCHAR, 9, '0') AS broker, (hash(i) % 6400) / 64 AS fee
  FROM range({rows} // 110) t(i)) TO '{folder}/schemes.parquet';
COPY (
  SELECT (i * 1234567 % {rows})::INTEGER AS policy, 'agent' || i % 1000 AS agent, (hash(i) % 6400) / 64 AS paid
  FROM range({rows} * 9 // 10) t(i)) TO '{folder}/payments.parquet';

SELECT line, sum(cars) FROM '/sales' GROUP BY 1;
SELECT line, peril, sum(cars) FROM '/sales' GROUP BY 1, 2;
SELECT count(*), max(c), min(p) FROM (SELECT broker, sum(cars) AS c, avg(premium) AS p FROM '/sales' GROUP BY 1);
SELECT branch, avg(cars), avg(years), avg(premium) FROM '/sales' GROUP BY 1;
SELECT count(*), max(c + y), max(p) FROM (SELECT scheme, sum(cars) AS c, sum(years) AS y, sum(premium) AS p FROM '/sales' GROUP BY 1);
SELECT sum(m), round(max(s), 4) FROM (SELECT branch, desk, median(premium) AS m, stddev(premium) AS s FROM '/sales' GROUP BY 1, 2);
SELECT sum(d) FROM (SELECT broker, max(cars) - min(years) AS d FROM '/sales' GROUP BY 1);
SELECT count(*), sum(premium) FROM (
  SELECT premium FROM '/sales' QUALIFY row_number() OVER (PARTITION BY scheme ORDER BY premium DESC) <= 2);
SELECT round(sum(r), 6) FROM (SELECT peril, branch, pow(corr(cars, years), 2) AS r FROM '/sales' GROUP BY 1, 2);
SELECT count(*), max(p), max(n) FROM (
  SELECT line, peril, broker, branch, desk, scheme, sum(premium) AS p, count(*) AS n FROM '/sales' GROUP BY ALL);
SELECT count(*), sum(premium + loading), max(town) FROM '/sales' JOIN '/branches' USING (branch);
SELECT count(*), sum(premium + fee) FROM '/sales' JOIN '/schemes' USING (scheme);
SELECT count(*), sum(premium + fee) FROM '/sales' LEFT JOIN '/schemes' USING (scheme);
SELECT count(*), sum(premium + fee) FROM '/sales' JOIN '/schemes' USING (broker);
SELECT count(*), sum(premium + paid), max(agent || line) FROM '/sales' JOIN '/payments' USING (policy);
