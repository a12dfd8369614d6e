# Leads that are not yet settled

Models, as testers and fixers, noted these while 0.5.0 was made. Unless a line says otherwise, it comes from reading the code, and has not been shown.
Bugs that have been shown are in [the known issues](../docs/known-issues.md).

## The coordinator, jobs and rights

- The notices of `rm` and `unshare` are made inside `apply`, outside the guard. A new leader cuts all waiting queries in one turn.
- `Inode.revise` changes a verdict under running jobs.
- `Peer.close` stops no running attempt, and the old and new folder objects number their arrivals alike.

## Scripts and clients

- Naps were tried with SIGSTOP only.

## Tables and SQL

- No tester has yet tried the changes to types, judgements, `sync` and SQL.
- Joins on ranges alone compare every pair.
- Statements on judged decimals are planned several times. TPC-H on CSV has not been timed since.

## Shown, and still without a test

Models, as testers and fixers, showed these. Drafts for most are the patches in `drafts/` at 384227e1; each has tests that fail or were never run.

- In simulation: a job waits for ever for a PC that never reconciles, and a leader never recovers from a backlog of heartbeats. Their fixes, and others to scripts and clients, were held back by b3d5da08.
- `JobFaultsIT.aJobThatCannotReachItsInputSaysWhatItWaitsForAndCarriesOn` failed once with those fixes, as its job committed. Repair probably outran the test, but the output wasn't checked.
