# Leads that are not yet settled

Models, as testers and fixers, noted these while 0.5.0 and 0.7.0 were made. Unless a line says otherwise, it comes from reading the code, and has not been shown.
Bugs that have been shown are in [the known issues](../docs/known-issues.md).

## Noted while 0.7.0 was made

**Erasure and recovery**

- Twins from 0.6.0 share a branch. Once one is purged, its snapshots may pass for the other's, and be rewritten (`TableVersions.hasMoved`). `adoptSpared` may revive a hold that 0.6.0 had released.
- While a twin is live, an erasure doesn't purge jobs' logs or kept state. `Remainders.predates` may drop a backup that has the table from which this one was made.
- A lost file that a snapshot shares can't be given up there, so backups fail and an erasure may wait for ever.
- `table erasures` says to purge an `-unsure` table, though it has the only copy of some rows.
- A writer who compacts a table and replaces it three times may push it out of its owner's trash. Seen once: over her quota, a user can't `DELETE` or compact.
- A killed sync's staging folder goes only at a later sync, and is backed up meanwhile.
- Restored outputs may get a false all-clear from a quarantine. A PC that rejoined in a lost history may have its old key certified (`Authorizer.renew`).
- Seen once: while seats fail on a fatal entry, `admin recover` said that there was nothing to recover.

**Jobs and copies**

- `Licences.stuck` may discard a sound attempt on a slow link, since fetching small shipped files reports no progress. With two disks and a witness, an `--at-once` job may throw finished tasks away.
- `HomeSettler` copies an outsized range under `speculative=false`. `toTrim` ranks a crowded disk above the spread of floors.
- Seen once: a drain said "safe to wipe" while some chunks' other copies were on two machines; and another still waited after 70 s in a sleeping office.
- The loop writes its own log lines, so a hung log disk silences a peer. Repair looks at each run of a suspected peer. `Scheduler.tick` is still jobs times peers.
- A job of 999,000 kept files with names of 200 characters is refused by its weight. With a lighter weight it hadn't committed after 92 s, and the leader changed. That was not traced.
- The dashboard's progress once read 0% at a change of leader.

**Loading, queries and Python**

- A source that was partly synced by its days, and then copied, is refused with advice that would double a day. A `DROP`'s token from 0.6.0 isn't remembered.
- Harmless settings such as `SET CONSTRAINTS ALL DEFERRED` are now refused on the PostgreSQL port. Folders `k=-01` and `k=-1` merge.
- A recursive numba function in the user's own module fails. A packed conda environment's `activate.d` isn't run.
- Seen once: a shipped data file that starts with `#!` has its CRLFs rewritten; a dict keyed by `np.nan` misses; `map_batches` moves a zoned time to UTC for a `TIMESTAMP`.

**Not tried:** 13 and 15 seats under faults, the trial that lowers copies, disks that hang for minutes together, real systemd, `env=` on confined PCs, the Java client under faults, and a table's `sync` from S3.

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
