# Hadoop's defaults and command lines

We had chosen defaults for speed, and scripts could tell. `--reducer 'wc -l'` printed one total under `--local`
and committed six on 100 MB. `tail -n +2` lost a row at each cut of a 9 MB file. `-D mapreduce.map.env` was
taken for tuning. All three committed.

The rule now: a default that can decide an answer is Hadoop's, and speed is something that the author declares.
The price is real: a default job reduces on one PC, and maps no more widely than it has files. The command says
so from 100 MB of input. `--pure-map` could allow cuts by itself, but doesn't: a wrong claim would then lose rows
unseen.

## Settings

The first release listed the settings to refuse, and let the rest pass. Hadoop has over 200, so the list was
bound to be short. Now a name in Hadoop's own namespaces must be honoured or have a word that marks it as
tuning (`memory`, `speculative`, `shuffle`). This also catches `mapreduce.job.reducers`.

## Where Hadoop's behaviour and a right answer part

| Case | Hadoop | Here, and why |
|---|---|---|
| A reducer stops reading | Passes if the rest fits the pipe | Only `head` may. Allowing 64 KiB, as a pipe does, made failure depend on how partitions were cut. Allowing every reducer would let a stray `break` drop most of a partition. |
| A combiner with a key of two fields | Splits its lines at the first tab, which undoes the sort | Keeps both fields where one separator serves throughout |
| A combiner's line lacks the reducer's separator | All key, but stays in its partition | Split as a mapper's. We partition again, so its value would have chosen the reducer. |
| `DoubleValueSum` | Depends on the order of the values | Exact, and rounded once. The combiner passes on the sum as a few doubles that add up to it. |
| Offsets before lines | Under any format but the default | The same for `-inputformat`. Our own options give none. |

## A task for every N lines

The coordinator knows bytes, not lines. Slices of equal bytes would give some tasks no scenario and others
several. A line count in each manifest would be missing from stored files. So the client counts, and asks for so
many slices of each file. Each slice reads the whole file and takes its own lines, and the last takes all that
are left. A wrong count, as when the file is replaced meanwhile, then costs balance and never a line. It suits
lists of scenarios, not large files.

## Ranges for scripts

With `--key-fields 2 --partition-fields 1`, a reducer keeps state across the keys of one policy, and its author
would still call the policies independent. So under `--independent-keys` the partition's fields become a leading
sort field, which no range divides. Other jobs don't pay for that field. That changed the order, so the field is now
[the start of the job's own order](bugs/independent_keys_change_sort_order.md).

## Windows's pipes

Python there reads pipes in the ANSI code page, whatever `LC_ALL` says, so scripts get `PYTHONUTF8=1`.

C's text mode ends input at 0x1A, and the JDK's pipe can't tell what was left unread: a correct mapper
committed 11 rows of 100. The input is now a named pipe, whose writer can wait until it is empty. That wait also
ends when a reader exits and its pipe is discarded, so it counts only if the reader is still connected. A script
that stopped with a 0x1A in its input is not at fault, so the PC is blamed and a Linux PC can take the task.

Run with `stream --local` under Wine 8, on a Windows Java 24 and Python 3.12. Real Windows was not run.

| Script | The first release | Now |
|---|---|---|
| Python, upper-casing `Müller müller MÜLLER` | Two different keys | `MÜLLER` three times |
| `#!/usr/bin/env python3` | "not installed" | Runs `python.exe` |
| C with `fgets`, on 100 rows with a 0x1A in the 11th | Succeeds with 11 rows | Fails, and names the byte |
| Python that reads one line of two | Succeeds | Fails, as on Linux |
| C as mapper and reducer of 300,000 rows | Not run | 300,000 rows |
