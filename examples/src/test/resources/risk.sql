-- The risk job's answer in DuckDB's SQL, one line a row. The parameter is a glob of CSV files.
-- The tests and the benchmarks both use it, and DuckDB is timed on it.
WITH claims AS (
  SELECT policy_id, year(loss_date) AS loss_year, count(*) AS transactions,
         sum(paid_cents) AS paid, sum(txn_id) AS ids,
         max((txn_date, txn_id, reserve_cents))[3] AS reserve
  FROM read_csv(?, header = true, auto_detect = false, quote = '"', escape = '"',
    columns = {txn_id: 'BIGINT', policy_id: 'VARCHAR', claim_id: 'BIGINT', loss_date: 'DATE',
      txn_date: 'DATE', line: 'VARCHAR', region: 'VARCHAR', peril: 'VARCHAR',
      paid_cents: 'BIGINT', reserve_cents: 'BIGINT', note: 'VARCHAR'})
  GROUP BY policy_id, loss_year, claim_id)
SELECT concat_ws(',', policy_id, loss_year, count(*), sum(transactions), sum(paid), sum(reserve),
  max(paid + reserve), sum(least(greatest(paid + reserve - 5000000, 0), 95000000)),
  sum(ids) % 18446744073709551616) AS line
FROM claims GROUP BY policy_id, loss_year
