-- The risk job's answer, one row of text for each line, from the CSV files that match the pattern.
WITH claims AS (
  SELECT policy_id, year(loss_date) AS loss_year, count(*) AS transactions,
         sum(paid_cents) AS paid, sum(txn_id) AS ids,
         arg_max(reserve_cents, (txn_date - DATE '0001-01-01')::HUGEINT * 18446744073709551616 + txn_id) AS reserve
  FROM read_csv('{claims}', header = true, auto_detect = false, quote = '"', escape = '"',
    columns = {txn_id: 'BIGINT', policy_id: 'VARCHAR', claim_id: 'BIGINT', loss_date: 'DATE',
      txn_date: 'DATE', line: 'VARCHAR', region: 'VARCHAR', peril: 'VARCHAR',
      paid_cents: 'BIGINT', reserve_cents: 'BIGINT', note: 'VARCHAR'})
  GROUP BY policy_id, loss_year, claim_id)
SELECT concat_ws(',', policy_id, loss_year, count(*), sum(transactions), sum(paid), sum(reserve),
  max(paid + reserve), sum(least(greatest(paid + reserve - 5000000, 0), 95000000)),
  sum(ids) % 18446744073709551616) AS line
FROM claims GROUP BY policy_id, loss_year
