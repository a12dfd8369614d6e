# Ordinary jobs

`bench/ordinary` has nine jobs that are not the risk job, each with the same step in SQL for DuckDB.
