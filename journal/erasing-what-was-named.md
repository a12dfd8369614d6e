# Erasing only what was named

**Problem.** [The first design](erasure.md) took everything with one lineage for one table, so that an erasure would reach a twin from the trash. Testers lost rows in three ways by that: a trial on a copy erased from the original, a colleague's copy purged its giver's trash, and a restore ended a hold.
An erasure can't be undone, while a copy that it misses can still be listed. So every doubt now ends in the list.

## Whose version is it?

| Option | Verdict |
|---|---|
| By name alone | A moved table would lose its snapshots, which keep their old name |
| One lineage, and list everything while it has two live tables | Once the copy is purged, its snapshots pass for the original's, and give it their keys |
| A new lineage id for a copy | After `mv /claims /aside` and a restore, `/claims` would lose `/claims@q4`. Reads, staging folders and the list would each need a chain of sources |
| **The same id, and a branch** | A version is of the live table of that id that has its name; or else of the only one on its branch |

The second rule wants proof of a move where there is any. The trash follows moves, so an item must have been moved along. A snapshot doesn't, so it only loses its table to a removed one of its own name.
Two live tables on one branch come from 0.6.0 or from a recovery. Each then has only what bears its name.

The branch is in the head, so that snapshots, tags and backups have it. A restore puts a new head in place of the old, under the same name and commit.

## Keys go one way

0.6.0 gave each version the erasures of any other, so that no interruption could matter. But the live table is always erased from first, so only a recovery leaves it behind. It is then listed, and its owner names the keys again.

## Holds

We first meant to carry a hold from head to head at a restore. `rm --purge` and then a restore would still end it, so the snapshot notes it. The head keeps its note too: a recovery may bring a newer head to an older catalogue.

Only the head of the table in the snapshot's place was asked, though, and after a recovery that is the stale one. Asking every live table on the branch would have let a twin's note outlast `--release`, and would have ended with the twin. So a recovery copies each head's holds into the snapshots. An old head may thereby renew a hold that was released, if nothing has been erased there since. That is listed, and can be released again.

## Lost keys

A table that has given up a file of erased keys still counts as having had those erasures. Dropping their ids would have emptied the list, and crediting a snapshot with them vouched for rows that were still there. So the lineage names them as `keyless`, and they are not passed on. Nothing can prove that the owner has named all the keys again, so a snapshot that lacks one stays listed until it is removed.

## Quotas

Credit for the purged parts would not have helped a table with a snapshot, where nothing is freed until the last job. So an erasure isn't judged at all, unless it writes more than the table had.
