# Streaming: being Hadoop where scripts can tell

Scripts must run unchanged, and none may give a short answer that commits.

## Comparing with the real thing

Twelve jobs were run on Hadoop Streaming 3.4.2 in local mode, and their part files are now test data.
We use Hadoop's two partition hashes, so whole files can be compared and not only sorted lines. Five
of the twelve differed at first, in three ways:

- **An empty partition.** We had read that Hadoop runs the reducer there, and had a test that `wc -l`
  prints 0. Hadoop's part file was empty. This matters: a reducer that ends by printing its last key
  prints `None` on empty input. We now run no reducer there.
- **The order of one key's values** (three jobs). Hadoop does not keep the mapper's order, and promises
  none. The test input now has no repeated key.
- **Text under `-n`.** Hadoop put `x` after `y` and the empty field, where `sort -n` calls all three
  zero. We follow `sort`, the page says so, and the case now leaves such words out.

The shuffle could partition on leading fields only. Splitting a key into a prefix and the rest would
have changed the order (`a.x` against `a b.x`), and could not serve `-k2,2`. So the map passes the
shuffle a hash of its own. A comparator needs nothing from the shuffle: the key is rewritten so that
byte order is the order asked for.

## When has a script finished?

- **Unread input.** Hadoop fails a task on a broken pipe, so it misses whatever the pipe and its own
  buffer hold. Our first rule was alike: a broken pipe counted once more than 64 KiB had been offered. That
  let a reducer stop half way through a small partition and commit. Now the worker keeps the pipe's reading
  end too, and asks how much is left in it. That alone would miss `head -n 1`, which reads 8 KB to print a
  line. So the last byte is held back until the pipe is empty: only a script that reads again gets it.
  `mawk` still passes, since it reads to the end before it acts. Seven of our own test cases then failed,
  for mappers that ignore a dummy line. Hadoop's users write those too, so a mapper with one line is exempt.
- **Output after the exit.** The JDK closes a process's pipes when it exits, which would cut short what
  `tee >(sort)` has yet to write. It does so under the stream's lock, so the reader holds that lock to
  the end. Waiting for ever would hang on a daemon that only holds the pipe; at first leftovers were killed
  after 2 idle seconds and the task succeeded. A review showed that to be a silent truncation, for
  `(sleep 5; echo late) & cat`. Now 5 s in which they neither write nor compute fail the attempt.
- **Finding leftovers.** Scripts must stay in the peer's process group, so a group of their own is out.
  The worker adopts orphans, and knows each script's by a variable that they inherit.

## The memory cap

An address-space limit would count what runtimes reserve and never touch, and applies to each process
alone. The worker instead adds up the family's anonymous memory ten times a second. No alternative was
built.

## Line breaks in CSV fields

A row must reach a script on one line. A backslash escape would make every script unescape every field,
and a space would lose the break. `␊` changes only the fields that had one.

## Whose time it is

CPU seconds of all peers, split by process: six peers of one slot, warm, on a 32-core machine with a load
of 30 to 110 from other work. The word count read 315 MB and the risk job 500 MB. One run each.

| Job | Python | Worker | Peer |
|---|---|---|---|
| Word count, before | 40.5 | 14.4 | 3.1 |
| Word count, buffered | 32.7 | 5.1 | 3.2 |
| Word count, as landed, at a higher load | 36.1 | 5.7 | 3.3 |
| Risk, before | 33.9 | 19.1 | 4.1 |
| Risk, buffered | 23.9 | 9.3 | 3.6 |
| Risk, as landed, at a higher load | 25.7 | 9.8 | 4.2 |

We expected to find our parsing or sorting. It was `PYTHONUNBUFFERED=1` in the shell that had started the
peers: every line was a system call in the script and a wake-up in the worker. Scripts no longer inherit it,
and a reader that gets only a trickle now waits a quarter of a millisecond for more. Python's own time is
80% of what is left in the word count and 65% in the risk job, and no engine can save that.

## A process for each file

10,000 files of 1 kB with the Python word count took 467 s on those peers, and 7.4 s with
`--combine-files`. There `python3` was a pyenv shim that takes 150 ms to start; Debian's takes 18 ms.
With `wc -l` as the mapper a file costs the worker 3.5 to 4.5 ms, mostly in starting the process.

Sharing a process is not the default, because a script can tell: it may read its file's name, or skip
the first line as a header. The second would commit a wrong answer. The command says when the option would help.

## On a cluster

Four peers of two slots, on a 32-core machine with a load of about 35 from other work; 300 MB of new
claims; one run each. These show that the examples work, and are not benchmarks.

| Job | Seconds | Checked against |
|---|---|---|
| Risk in Python | 9.4 | the Java job (3.7 s, cold): the same lines |
| Word count in Python | 7.5 | `awk`: the same total of words |
| Severity in R | 3.3 | a small case worked out in its test |
| Reserve, 24 million paths | 46.9 | its counter of paths |

## The rules in full

- `-inputformat` takes `KeyValueTextInputFormat`, `NLineInputFormat` and `CombineTextInputFormat` too. As in
  Hadoop, the last two put each line's offset and a tab before it, unless `stream.map.input.ignoreKey=true`.
  `--lines-per-map` and `--combine-files` don't.

- A `--combiner` reads as a reducer does. It writes in the form that it read, or with the reducer's output
  separator. It runs once or more in each map that has output, on all partitions together, and may change keys.
  In a line with both separators the first ends the key, unless the mapper's keys hold the reducer's.

- A combiner's key has `--key-fields` fields, or `stream.num.reduce.output.key.fields` if that is given and
  smaller. It chooses the partition anew.

| What happens | Result |
|---|---|
| A script exits with a status other than 0 | The attempt fails, with the input file and the end of standard error. |
| It exits with input unread, even one line | The attempt fails, unless it is a mapper with one line, as generators have, or the reducer `head`. |
| On Windows, it stops at a 0x1A byte, as C's text mode does | The PC is blamed, and others are tried. |
| It exits, but a process that it started holds its output open | That process is waited for while it writes or computes. After 5 idle seconds it is killed and the attempt fails, since the output may not be whole. On Linux the attempt also fails if it is killed other than by SIGTERM, or if it is a filter, as in `exec > >(sort)`, that exits with an error. Status 1 from `grep` or `diff` is no error here. From a subshell it is [a doubt](disturbed-tasks.md), as is SIGTERM. Other failures in the background go unseen, as on one PC, so `wait` for what you start. One that holds only standard error gets 2 s. |
| Linux kills a process of the peer's control group for lack of memory while it runs | The attempt is made again, since a shell hides a death in the middle of a pipeline. |
| `grep` says "binary file matches", and so has left out lines | The attempt fails. Give the input's `--encoding`, or use `grep -a`. |
| It leaves any other process behind | The process is killed. |
| It signals its process group, as `kill 0` does | That reaches only the script and what it started. |
| It reads, writes and prints nothing for `--task-timeout` (10 minutes) | The attempt fails. Print a status line now and then. |
| It and its children hold more than `--memory` (1 GB), [shared memory included](../docs/workers.md#memory) | The attempt fails. Sorting has its own memory, [in the worker](../docs/workers.md). |
| It writes a line of more than an eighth of `--memory` or 134 MB, or has more than 1,000 counters | The attempt fails. |
| Its standard output is a file in a binary format, such as Parquet or gzip | The job fails, since its output is lines. |
| Its interpreter is missing, or it exits with 126 or 127 | The PC is blamed, and others are tried. |
| An archive is damaged or cut short, or has an entry outside its folder, over 500,000 entries or over 20 GB | The job fails at once. |
