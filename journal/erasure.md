# Erasing a customer

**Problem.** A `DELETE` leaves the rows in their parts, and so in snapshots, the trash, parity, kept state, backups and the disks of PCs that are off.
Users had to compact everything, remove every snapshot and empty the trash, and then still couldn't tell when the last copy had gone. The next `sync --reload` brought the rows back.
[The user's page](../docs/tables.md#erasing) says what is promised.

## Snapshots

| Option | Verdict |
|---|---|
| Swap one rewritten part into every snapshot that has it, as first designed | It assumed a stored row number. Ours is the line, so removing a row shifts every version's vector |
| The same, leaving a blank line for each erased row | Vectors stay true, but a row that is both dead and blank counts twice, and that count decides when a part leaves. It also needs a new kind of task |
| A key for each customer, which is then destroyed | Rows of many customers share a compressed column |
| **An ordinary change of each version** | The same job, commit and checks as any statement. Snapshots stop sharing the rewritten parts |

The price is a job for each snapshot, and a copy of the touched parts in each.
100 keys touch about 0.04% of 260,000 parts, plus the nights' small parts that have them. In a table of one part, each snapshot becomes a whole copy. Both figures are computed.

## Which parts

A hash range alone is too coarse: each night's corrections cover every hash, so a key would touch a part of every night.
So a query first reads the key column of the parts in range, **dead rows included**. Parts never change, so its answer survives other writers' commits, and parts that came meanwhile are rewritten unseen. An erasure therefore never starves.

## Staying erased

The table keeps the keys' digests, and every statement that may bring a key joins its rows to them.

- They have 120 bits. With the hash's 60, a million erased keys among 500 million would bar an innocent one once in 2,000 such tables.
- An `UPDATE` to an erased key fails. Dropping the new row would have lost the old one in silence.
- Each head lists the erasures that it has had. A version is behind if any other has one that it lacks. So there is no state of "an erasure in progress" to recover: it survives a killed client, a backup and a recovery from tags, and reaches a twin that was restored from the trash.
- `--keep-in` lasts. Otherwise the first night that forgot it would destroy what a court had asked to keep.

## What remains

Copies with names are found by walking the tree, the snapshots and the trash. Each job notes which tables it read, directly or through outputs, and how many erasures they had had.

For objects, we first meant to list the purged ones and their holders. That misses what earlier compactions purged, shuffled runs, failed attempts, and PCs whose copies were forgotten after three days.
A **sweep** needs no list. It waits for ended jobs to let go, then for the parity groups that were broken at that moment, and then for every PC's digest to equal the catalogue's.

A sweep starts again whenever the set of named copies changes. The leader finds that out when it is asked, or before a backup, so no removal needs a hook.
The cost is caution: a PC that was on only between a removal and the next question must be seen once more. With an erasure every night, a large office always has some PC outstanding.

## The test

`ErasureIT` plants a marker, keeps every key that any reader was given, and kills the leader during the erasure with a holder already off. It then tries each way of undoing it.
Once nothing is said to remain, it decrypts and searches every disk and the backup, and looks for the parity that could have rebuilt a marked chunk. It has no keys for runs, which it can search only as they lie.
`RemaindersTest` moves, snapshots and restores a table at random, and searches the catalogue. It fails without the guard on restores, and without the search of the trash.

In one run outside the tests, two nights of `MERGE`, erasure and compaction ran on eight real peers through eight departures, the leader's among them. The table and a snapshot matched a query on the raw files, and the report became clear.
