# Loading tables: the checks of a folder, and knowing a file again

## The problem

Testers showed thirteen ways in which `sync` lost, doubled or changed rows, twelve of them in a declared table. A folder keeps its files, so its readers can object at any later time.
A table keeps only rows, and must object once, before it loads. Its sync had grown its own, thinner checks.

The invariant: after exit 0, the table equals a query of the same source in a folder. `TableLoadingIT.whateverBefallsTheSourceEachRowCountsOnce` plays corrections, archiving, redating and days synced alone against a real folder. Both its seeds failed before.

## Which file is this?

| Option | Verdict |
|---|---|
| By its name below the source, as before | A day's folder alone has other names, and counted twice |
| Refuse a new name that ends a loaded one | Safe, but the manual advises that very sync. With `--keep-both` it refuses a second source's `claims.csv` too. Kept only for copies from elsewhere |
| Also refuse one that is ended by a loaded one | An archived `claims.csv` would stop every later `DAY/claims.csv` |
| Note each source's path | Another PC mounts it elsewhere, and readers would see the path |
| A digest of the whole path first, and then the name | Chosen: 8 bytes, and the day alone now reloads |

**A day with another date.** Refusing every file with a missing one's bytes stops a source that archives its days and has a standing order. Refusing only an equal stamp misses a renamed file, whose time of change is new.
So a file with rows is refused if it has the missing one's time of writing; or else unless those bytes have come twice before, or `--keep-both` is given. A copy under a new date, with `--keep-both`, still counts twice.

## A table that is made anew

| Option | Verdict |
|---|---|
| Keep the list whenever a table is replaced | `CREATE OR REPLACE` with no rows, or with a snapshot's, would then pass over files in silence |
| Keep it if the query reads the table's own path | Misses the common way by a scratch table |
| Take the list of the version that is read, if it is the same table or most of its columns are kept; none if no row is | Chosen |

Rows that are rewritten lose their file's number, so such entries have none and can't be reloaded. **Not caught:** an empty table that is filled by `INSERT ... SELECT` from a loaded one, and then synced with `--keep-both`.

## Options

A digest would have called a file changed when an option was merely left off, which a folder doesn't. So the options themselves are noted, less those that can only cause a refusal.
For files that 0.6.0 loaded they are unknown. Calling those changed would have let a nightly `--reload` discard every correction; never noting them would hide each later change. The first sync notes its own.

## Many files

The query named each file, and so did each task's order. A number computed from the path needs no list, but puts 8 random bytes in every row of a clustered table. So the query joins a stored list, with paths in base64.
The list of loads stays in the commit's record, since the catalogue holds it anyway, but it is out of the orders and of the job's 1 MB.

## One file of a day

By its header alone, `id,amount` beside `id,paid` is as likely a second table as a renamed column. A share of the declared columns can't tell them apart, and would refuse `agents.csv` beside `claims.csv`.
`OddHeaders` wants a witness: an earlier file whose name differs only in digits, or a header that is mostly the same, while this one has an undeclared column in its place. A branch that has never had a late column passes.
Headers come from the put's judges, so no file is opened twice. **Not caught:** a new series with two columns, one of them renamed beyond recognition.

## What a second tester found

Thirty minutes gave seven bugs in this design, three of them new. Each was a guess that had too little behind it: one table as the only origin, one file as proof of a move, a share of columns as proof of a renaming.
One stays open, `old_table_still_ignores_corrected_option`. Nothing that 0.6.0 stored says how a file was read, and the table's rows can't tell, since they may have been corrected.
Also seen: Parquet's `BIGINT` beyond 2^53 is rounded into a `DOUBLE` column, as the same number in a CSV file is.
