# Leads that are not yet settled

Models, as testers and fixers, noted these while 0.5.0 was made. Unless a line says otherwise, it comes from reading the code, and has not been shown.
Bugs that have been shown are in [the known issues](../docs/known-issues.md).

## The coordinator, jobs and rights

- A new leader cuts all waiting queries in one turn.
- Seen once each, after a recovery from tags: drains and revocations were refused for objects with no name, probably parity.
- Seen once: while a read-only file is missing, the writer to whom it is closed can put a file under its name.
- A settled rematch turns outvoting off, also for a task whose output never varies.
- Seen once, at a load of 150: after 3 of 10 PCs had left, ten last copies were copied within 2.1 s, and one not within 45 s. An answer after a paused leader took 9.4 s in that run, and a read with no holder 11.4 s to fail. All three held with the same seed at a load of about 65.
- Two rare refusals of the Java client say "again", and are still a `RefusedException`.
- After `Peer.close`, the old and new folder objects number their arrivals alike.

## Scripts and clients

- `sync` was not tried on NFS, SMB or autofs. A recovery from tags probably forgets mount points.
- Under `--together folders`, a folder that goes bad during a sync keeps its old parts beside the new until the next one. The sync exits 1.
- The kill of a forked process is seen only in scripts, and only if it has run for half a second.
- `PolicyIT` once failed now and then. It passed four runs under load, and the cause is unproven.
- A share that holds only links to other mounts is not known as a share.
- Naps were tried with SIGSTOP only.

## Tables and SQL

- A job that was submitted under 0.4.0, and runs or is retried after the switch, goes by 0.4.0's totals in files of over 4 MB.
- Seen once each: `id,v` above `1,20.00`, `2,10.50` and `3,` is refused as having a total; a zero written `0E-24` makes padded amounts `DOUBLE`; empty text columns of a `UNION` became dates.
- Joins on ranges alone compare every pair.
- Statements on judged decimals are planned several times. TPC-H on CSV has not been timed since.
