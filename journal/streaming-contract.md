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
