# Leads that are not yet settled

Models, as testers and fixers, noted these while 0.5.0 was made. Unless a line says otherwise, it comes from reading the code, and has not been shown.
Bugs that have been shown are in [the known issues](../docs/known-issues.md).

## The coordinator, jobs and rights

- `FolderMerge.place` checks each file's whole path again, and spends little of the budget. In the tester's runs of the large sync, 0.4.0 stalled but committed, and the draft exited 3.
- The notices of `rm` and `unshare` are made inside `apply`, outside the guard. A new leader cuts all waiting queries in one turn.
- `JobInput.fileStarts` has no checksum. `Inode.revise` changes a verdict under running jobs.
- Jobs on over 4 GB of 0.4.0's files go by that release's totals until a writer queries or describes them.
- Tags lack the trash's closures and snapshots' limits.
- An owner's `put --replace` or `sync` over a guest's private output may keep his limits, or be refused.
- `Peer.close` stops no running attempt, and the old and new folder objects number their arrivals alike.

## Scripts and clients

- One task's `chmod` of a linked shipped file may reach the next task.
- Naps were tried with SIGSTOP only.
- Ties with negative sums may not come in value order. A `Row` that a helper class keeps escapes the check.

## Tables and SQL

- No tester has yet tried the changes to types, judgements, `sync` and SQL.
- `sync` doesn't find zeros in mid-file, a cut bare tar, or cut UTF-16 with no mark.
- An open `PIVOT` over ties can still show an empty column. Joins on ranges alone compare every pair.
- Statements on judged decimals are planned up to four times. TPC-H on CSV has not been timed since.
