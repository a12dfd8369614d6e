# Tokens in a table's version

0.6.0 looked a statement's token up among the last 500 jobs. So it lapsed, outlived a restore, and ignored changed input. For a `CREATE` it ended at the next commit, and a `DROP` had none.
The aim is that a script with tokens, run again after any interruption or restore, gives one run's rows or a refusal that changes nothing.

## Where they are kept

| Option | Outcome |
|---|---|
| With jobs, for longer | They don't go back with a restore |
| In the head | Each commit copies all of them, and each reader gets them |
| One side file for each commit | A file in the tree for every statement |
| **Side files of 100** | A commit writes at most 4 kB. Readers and jobs never see them. The leader scans all of a table's for each statement with a token |

A head of 0.6.0 has no list. Its tokens are those of the remembered jobs at its path, from its lineage's start to its last writer. Its next commit copies them in.

## DROP

A `DROP` leaves no table, and may find none.

| Option | Outcome |
|---|---|
| Refuse its token | It breaks scripts that follow the manual |
| Ignore it | A repeat drops a table that others have filled since |
| Keep it with the seats for good | After a restore it is skipped, and `IF NOT EXISTS` then adds to old rows |
| Keep only its own until the next `CREATE` | A script that stages rows and drops them stages them again, and is then refused |
| **Keep all the table's until the next `CREATE`** | They return to a version as soon as there is one. Restoring the dropped table undoes the token |

A statement without a token acts in every run. So if it replaces a table without reading it, only the tokens of `DROP`s pass on.

## Changed input

A token has one digest of the versions of all that it read, but for its own table. A repeat on other versions is refused. If an input is gone, it is skipped, since nothing new can be missed.

A script that empties its own staging table is therefore refused on a second run. Forgiving changes that the same user's later tokens made would let it pass. But that can't be told from a correction of the staging table, which must not be skipped.

## One of a script's tables is restored

| Option | Outcome |
|---|---|
| Refuse an undone token whose inputs differ | It refuses the usual reason for a restore, a corrected file. It also refuses a script whose tables have all gone back |
| Look for the later statement among the jobs, at the repeat | It lapses after 500 jobs, and a restore may come days later |
| **The later token lists the statements that had just read its table** | They are recent then. The list goes back with that table, so restoring both lets the script run |

Only the same user's tokens count, and only declared tables have any. A staging file that a script empties isn't noticed.

## A CREATE gets a new token

| Option | Outcome |
|---|---|
| Drop the tokens that followed the first `CREATE` | An old night's script, if repeated, would act on the new night's table |
| Refuse every token that lies between two `CREATE`s | One script may make its table twice, and could then never go on after an interruption |
| **Refuse it if both have the same text** | A reworded `CREATE` looks just like a script's second one, so that stays open |
