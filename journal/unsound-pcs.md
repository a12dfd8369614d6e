# PCs with bad memory

## The problem

Flipping random bits in running processes of 0.1.0 gave wrong results with exit status 0: 21 of 85 puts, 17 jobs in
478 flips of workers, and 24 of 114 parity objects. One bit in the leader's copy of a manifest lost a file for good, by way of a
snapshot. A PC with 16 stuck bits spoiled 15 of 30 jobs, and kept working. Sealed objects always held: the gaps were wherever
data lay in the clear. Everything here was measured on a 32-core machine at a load of 20 to 90.

## Checks that overlap

Each check starts before the last one ends. A checksum that is taken after the previous one has been verified leaves a gap.

- **Text.** The cutter checksums bytes before they enter its 22 MB buffer, not after, or a stuck bit would be in the
  checksum too. A chunk's end isn't known until it is cut, and Java's CRC32C can't be copied or combined. So the parts get their
  checksums first, and then the whole buffer is compared with what arrived.
- **The seal** is decoded with the reader's own code. Comparing sums of the columns' values would be several times cheaper, since
  spelling is 70% of the decoding. But it trusts the splitting of rows, and so proves nothing about the text. It was not built.
- **Parity.** A CRC is linear over GF(2), but not over GF(256). The XOR of a block's 1 KB runs is, so it goes through the same
  multiplications as the block. One fold of a whole object would let a stuck bit cancel itself between blocks.
- **A holder** verified each block and then wrote it. It now writes first.
- **Manifests** have a checksum for each chunk, taken in memory and never stored. A stored one would turn a damaged file into a
  snapshot that stops every seat. Instead the sender checks each part of a snapshot, and each log entry, before it leaves.

| Random flips | Flips | Wrong, with exit 0 | Otherwise |
|---|---|---|---|
| In `put`, up to five in each of 100 | 426 | 0 | 47 puts failed |
| In `put`, up to two in each of 110 | 176 | 0 | 27 puts failed |
| In peers that build parity | 1,434 | 0 of 72 parity objects | 35 peers died; one round needed a restart of all |
| In workers, before input tables were checked | 1,001 | 0 of 60 jobs | 29 jobs retried a task |
| In workers, after | 1,164 | 0 of 70 jobs | 28 jobs retried a task |

With several flips in a put or a task, one that is caught can hide one that would not have been. The check of input tables rests on
arithmetic, not on these runs: about 150 KB of a worker was exposed there, which is one flip in 1,500.

## What the checks cost

| | Before | After |
|---|---|---|
| Put of 1 GB of claims: the client's CPU seconds | 20.4, 22.1, 22.9 | 25.0, 29.4, 31.5 |
| The same, in seconds | 3.6, 3.7, 4.0 | 3.8, 4.5, 4.7 |
| Put of 500 MB of random bytes, in seconds | 3.5, 3.7, 5.7 | 2.9, 3.3, 3.4 |
| `cat` of the claims: CPU seconds | 7.7, 7.8, 8.2 | 7.8, 8.1, 8.5 |

These ran on loopback, so they show only that the client still takes in more than a 1 Gb/s port carries.

In 5,475 CPU samples of the warm risk job, reading its output back was 5.6% of the engine, checking input tables 1.3%, and the
cutter's checksums 0.1%. The shuffle's hashes come on top. **That misses the aim of 5% for all checks**, as a share of the engine alone.
Spelling numbers straight into their rows has since [cut the read-back by a third](engine-cycles.md).

After [the reduce's rework](reduce-cycles.md) we sampled whole processes with async-profiler: six local peers and their workers, six warm jobs on 4 GB,
62,000 samples at a load of 50 to 60. Workers were 51% of them.

| Objects' CRCs and seats' digests | Records' hashes | Tests of memory | Output read back | Input tables | Order of keys | Together |
|---|---|---|---|---|---|---|
| 1.35% | 1.12% | 0.61% | 0.59% | 0.59% | 0.41% | **4.7%** |

That meets 5% of the job, narrowly. It leaves out the sums that are taken inside the loop that takes in output, all of which is about 1.2%. No run had the checks off.

## A damaged worker that lived on

A later run had no wrong result in 4,282 flips of workers, 629 of puts and 738 of peers. But 138 of its 330 jobs retried a task, in streaks of up to twenty.
In the one that we looked at, a flip in the JVM's class data made every reduce on one PC throw `AbstractMethodError`. That counted as the job's failure, so the worker
stayed. Damage can look like any exception, so now every failure retires its worker. A job that fails by itself pays for a cold worker. Another 4,058 flips then gave no wrong result. Half the jobs still retried, at 15 flips each, but those that we read were new catches by the checks.

## Catching the PC

The candidates were a second run of some tasks on another PC, a job with a known answer, and a test of memory. All three were scored
on the same processes: a warm JVM of 172 MB with a worker's heap, in which bits were then held at 1. It ran the engine's warm-up job,
and then the memory test. A second run can only catch what is wrong with no failure, so that is what was counted for it.

| 40 processes each | 1 stuck bit | 16 stuck bits | CPU |
|---|---|---|---|
| A second run would have differed | 0 | 0 | The share that is run again |
| The known job failed one of the engine's checks | 13 | 29 | 350 ms |
| The known job failed in some other way | 1 | 6 | |
| **The memory test found a stuck bit** | 19 | 36 | 25 ms |
| The JVM crashed | 1 | 4 | |

We had expected to choose between the first two. But once data is checked, a bad PC's answers are seldom silently wrong, so a sample of 2% has
almost nothing to find. And a difference is no evidence: a map may be random, and two of three runs may agree by luck. The known job
found only one process that the memory test missed, at 14 times the cost. Only the memory test went into the product; the others never left that harness.

It runs in the worker, not beside it. One bad bit in 16 GB matters only while a worker has its page, and a new process would get other pages.
It covers the nursery, since Java can't overwrite live objects. The blocks are held weakly, because a collection would otherwise promote 48 MB of
garbage for each test. A ring of a few megabytes would never have left the processor's cache.

What is lost: a processor that miscalculates only in the job's code. A second run is the one thing that could see that.

## Evidence

A failed check alone puts no PC in quarantine. One flip may never recur, and a job's native library can write anywhere. "Three strikes" would
set aside a PC of three within one such job. So failures count only when they single a PC out, by a binomial bound on its share of the job's attempts.
That is quick among thousands of PCs and slow among three, where the memory test does the work.

The session of a PC ends before its quarantine is logged, and its next has no slots. So no result of its can follow the record that discards its work,
and the scheduler needed no new rule.

## A leader that finds damage

It refuses the request, says why, and stops. Failing over in silence would be smoother, but nobody would learn that the PC needs looking at. The
next command goes to another seat.

## Comparing the seats

Names, the table of objects, puts, leases and the store's clock had no checksums. One bit in a count of holds deletes a live chunk
everywhere, and one in the clock empties the trash.

| Option | Why or why not |
|---|---|
| A checksum on each structure | A rule for each symptom, and the next structure would be forgotten |
| Each seat replays its snapshot and log into a spare state | Twice the memory, and 0.5 s to restore 2 million objects |
| A running hash of the records | They are checked already. It never sees damage that lies still |
| An entry in the log that asks for a digest | A restart would repeat every digest since the last snapshot |
| **The leader's beat names an index, and each member digests its snapshot there** | Covers all state, since seats already give equal bytes. No stored format changes |

Only the last was built. A digest costs what [a snapshot](catalogue-snapshots.md) does, 140 ms at 2 million objects, so audits are spaced
by the state's size: 106 s there, or about 0.13% of the loop. That is too slow for a deletion to wait for. But a wrong deletion changes the count and the bytes
of the objects, which are running totals. Each echo carries their hash, an order to delete garbage waits about one beat for another seat's to
match, and a mismatch brings the audit forward.

The odd seat gives up its log, since its own snapshot may have the damage. That takes a majority that agrees with itself, so seats that all
differ, as they would by a bug, lose no log. On three real peers, a name that was flipped in the leader read right again after 7 s, and the PC took a seat again.

Two gaps were found later: [a flipped id](bugs/flipped_id_makes_copies_garbage.md) changes no total, and [keepers](bugs/keepers_keep_damaged_snapshot.md) were sent a snapshot before its audit.

## Two stuck bits

They went unnoticed beside the risk job, and its answers were right. Could they be wrong? CRC32C finds any two bits, and the shuffle's
hashes aren't linear. A column's sum and parity's fold can be fooled, but only by two bits at the same place in two words of one small buffer.

The real gap needs only one bit: a job's own table, which lives in the old generation, where nothing was checked or tested. A job with a table of
24 MB ran 80 tasks of a second on four peers, with two bits held at 1 where one worker had its table.

| | Trials | Wrong answers, with exit 0 | PC caught |
|---|---|---|---|
| Eden is tested | 3, of up to two jobs | 4 jobs of 5 | Once, with a bit in eden |
| Survivor spaces and old generation too | 4 | 0 of 4 | In the first job, each time |

Java can't allocate there, so the collector is made to move the test's blocks in. That takes 60 to 150 ms, too much for every job, so it has
its own 0.5% of the time. A job shorter than the gap can still commit first. Live objects could be tested only by stopping the worker and
writing to it from outside, which was not built.

## In detail

### What starts a quarantine

Only two things put a PC in quarantine by themselves:

- **A stuck bit.** A worker tests its memory before it releases a result: once for each job, after a failure, and
  otherwise for 0.5% of its time. That covers the nursery. The rest of the heap's free space is tested after 10 s, after a failed
  check, and for another 0.5% of the time. The same bit must go wrong four times running.
- **Failed checks that single it out.** Within one job, the chance that so many of them fall on one PC by luck must be
  under 1 in 10,000. Among 1,000 PCs that takes three.

A job's exceptions, crashes and differing outputs are never evidence. A task that calls its input malformed is
run on a second PC before the job fails. Once a third of the PCs are in quarantine no more are added, because a job with
native code could forge its worker's report. A result that failed a check is never used in any case.

### What is checked

| Data | Check | If it fails |
|---|---|---|
| A put, and a job's output | CRC32C of the text as it arrives. Each sealed chunk is decoded and compared before it is sent | The put fails, and `--resume` carries on. The task runs again |
| Rows of numbers in a job's output | Fletcher's checksum of each column as it arrives. Each sealed table is decoded and compared | The task runs again |
| `get` and `cat` | Each chunk against the checksum of its text, which files stored by 0.1.0 lack; and the chunks must tile the file | Exit status 1. `get` leaves no file |
| A map's input, where it is stored by column | Each table and its decoded numbers, after its last row | The task runs again |
| A map's Parquet input | Each column that was used, against a second decoding after the last row | The task runs again |
| Records, from a map's emit to the reduce | [Counts and sums of hashes](../docs/formats/shuffle.md) | The task runs again |
| Parity | Each block's XOR fold, carried through the arithmetic | It is built again |
| Manifests, log entries and snapshots in a seat's memory | CRC32C, at each use | The peer stops, and starts again from its disk. A command may fail once |
| All else that a seat holds: names, objects, puts, jobs and users | The seats compare digests of their whole state: every 5 s to 2 minutes by its size, and after a snapshot. Before garbage is deleted, a second seat must agree on the totals of objects | A seat that most voters contradict gives up its log and joins again. Its peer's log says why |

### Flipped and stuck bits

| Bits flipped at random in resident memory | Flips | Wrong results with exit status 0 |
|---|---|---|
| In `put` of 100 MB of claims | 629 | 0 |
| In busy workers of the risk job, of about 150 MB each | 8,340 | 0 |
| In peers that store, repair and build parity | 738 | 0 |

So fewer than 1 flip in 2,700 in a worker spoils the risk job, with 95% confidence. A job that keeps large tables of its own has more
to lose. With 16 bits held at 1 in one PC's worker, that PC was in quarantine within its first job in four trials of four, and all 46
answers were right. With two bits under a job's own 24 MB table, the PC was caught before the job committed in four trials of four.
A few bits that lie where nothing is tested may stay unnoticed: two at random places did in two trials of eight risk jobs, whose answers were right. The bits were written through `/proc/PID/mem`, on
three to eight local peers; no real faulty memory was tried.

## Finer rules and figures

[The manual](../docs/bad-memory.md) has the common case. Figures that name no release may be from one before 0.4.0.

Office PCs have no ECC memory, and among thousands some always have a bad bit. deskfarm checks data
while it is in memory, tests the memory that tasks use, and puts a PC that computes wrongly in quarantine.

### Quarantine

A PC in quarantine runs no tasks, and gives up any seat that another PC can take. It still holds and
serves sealed objects, which carry their own checksums. Its work for running jobs is done again elsewhere.

    $ deskfarm status
    ...
    quarantined    pc-17, since 2027-01-06 13:35: a test found a bit of its memory stuck
                   it worked on /risk (job 3), /claims (job 1)

The dashboard shows the same, and the metric `quarantined_peers` counts them. The outputs are those of the
last 500 committed jobs that the PC did a task of or that reused its kept runs, under the names that they were committed to. They
passed every check, but run again any that matter, and the jobs that read them. A `--token` no longer joins them, or any job before those 500.

An administrator ends it with `peer clear NAME`, after testing the PC's memory, or starts one with `peer quarantine NAME [--reason TEXT]`.
The PC keeps a note of it, so it outlasts a loss of the catalogue.

A PC is put in quarantine if a worker's memory test finds a stuck bit, or if so many of a job's failed checks fall on it that the chance of bad luck is under 1 in 10,000.
A job's exceptions, crashes and differing outputs are never evidence. At most a third of the PCs are put there.

### What is checked

Checksums follow a put, a map's input, the shuffle, the output and parity through memory, and the seats compare their catalogues. Parquet columns are decoded a second time, and compared with what the job was given, except for a query. What fails a check is never used:
the task runs again, the command fails, or the seat starts afresh. Files that 0.1.0 stored have no checksum of their text. [The journal](unsound-pcs.md#in-detail) lists the checks.

### What can slip through

- A flip in the job's own variables or compiled code, in a script's process, in a Parquet file's footer, in input text while it is being split,
  or in the last 8 KB of output. A processor that miscalculates in the job's code is not noticed either.
- A flip in a query's rows while DuckDB has them, or in the Parquet pages that it is being fed.
- A stuck bit in a job's own tables, if the job commits before the worker's next test. `status` then lists the output.
- A stuck bit outside the worker's heap, or under the engine's lasting objects, until it hits checked data often enough.
- A flip in the leader's names shows in its answers until the next comparison. With fewer than three seats nobody can outvote it.
- A flip in the types, ranges, indexes or totals that a put is finding. The file's bytes stay right.
- A flip before `put` reads a byte, or after `get` writes it, as in the system's cache of files.

Random bits were flipped through `/proc/PID/mem`, on three to eight local peers: 629 in `put`, 8,340 in the risk job's workers and 738 in peers. None gave a wrong result.
So fewer than 1 flip in 2,700 in a worker spoils that job, with 95% confidence. A job with large tables of its own has more to lose. No real faulty memory was tried.

All the checks together are 4.7% of the warm risk job's CPU samples, in six local peers and their workers ([the parts](unsound-pcs.md#what-the-checks-cost)).
