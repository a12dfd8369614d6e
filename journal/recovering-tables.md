# Recovering a table, and doing without a lost file

## The problem

Salvage, `rm` and `fsck` saw a table as loose files, while readers go by its head. That gave three losses: [a table in halves](bugs/recovery_splits_table_for_good.md), [a head that took another's place](bugs/second_recovery_undoes_acknowledged_insert.md), and [a lost part that nothing could remove](bugs/one_lost_chunk_loses_whole_table.md).
The aim: after any recovery or restore, a table reads as a state that it once had, or is named with a way out.

## Where a salvaged commit goes

These were weighed by reading. Only the last was built.

| Rule | Why not |
|---|---|
| Into any table of its folder, as before | The highest name wins, whichever history it is of |
| Unless the table has been changed since it came back | A later head that lacks a part would still make a readable table unreadable |
| Only into a table that isn't whole | It asks for all members at each commit, which is quadratic. And a fork's head with a lower name would be hidden |
| Every head in a folder of its own | A stale tag still has an old head, so there would be a folder for each |
| **Only if the table's head lists one of its files** | That proves that the version was built on the commit, with no dates, counts or flags |

Tables' commits come back latest first, even if the last was only prepared. A statement is acknowledged before its tags are sealed again, so that one is most likely made, and the report calls it uncertain.

## Members that are elsewhere

Once the files are back, one more record has `TableMending` link each missing member into its table, as a twin that shares its objects. It is a step of its own because a large table arrives in many records, and because running `admin recover` again must finish what was cut short. It also mends what 0.6.0's recovery split.

A member is found by its name. New names end in nine digits of a hash of the job's number and time. A name from 0.6.0 may have been given twice, so it must also be in a table of the same lineage, or be dated between the table's creation and its head. Dates alone would not do: they follow each leader's clock.

What a statement replaced lies in the trash as a head with only the retired parts. It is mended and named only if no later version is whole. Otherwise each table would take a seat's memory three times.

## Giving up a file

`rm --purge` of a lost member is applied by the seats, with no job. A statement needs a whole table and reads its vectors, and those are just what may be lost.

A lost vector has no harmless answer. Dropping it brings deleted rows back in silence, and dropping its parts destroys rows that are sound. So those parts move to a table of their own, `NAME-unsure`, and the owner decides. If the vector's file is missing altogether, that takes every older part with no later vector.

## What the test found

`RecoveredTablesTest` makes 8 random commits, goes back to a catalogue of 0 to 3 of them, and salvages the rest in three runs, with inserts between. Of its 200 seeds, 20 failed at first, on a case that reading had missed: a head with none of its parts read as a table with no rows. The refusal of a broken table had hung on meeting an orphaned part.
A second test drops random files and gives up whatever is named. Three seeds needed a second `-unsure` table.

## Left

- If no head survives, the parts come back and `fsck` names them, but only `get` reads them. Nothing says which of their rows were dead.
- Mending is one record, weighed as a whole. If the seats have no room for it, nothing is mended until some recovered folders are removed.
