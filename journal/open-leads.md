# Leads that are not yet settled

Models, as testers and fixers, noted these while 0.5.0 was made. Unless a line says otherwise, it comes from reading the code, and has not been shown.
Bugs that have been shown are in [the known issues](../docs/known-issues.md).

## The coordinator, jobs and rights

- A new leader cuts all waiting queries in one turn.
- After `Peer.close`, the old and new folder objects number their arrivals alike.

## Scripts and clients

- Shown, and only slow: `sync` from S3 checks Parquet's pages with a request for each column of each row group. 30 files of 100 columns took 122 s at 30 ms a request, where 0.4.0 took 9 s.
- Naps were tried with SIGSTOP only.

## Tables and SQL

- A job that was submitted under 0.4.0, and runs or is retried after the switch, goes by 0.4.0's totals in files of over 4 MB.
- Joins on ranges alone compare every pair.
- Statements on judged decimals are planned several times. TPC-H on CSV has not been timed since.
