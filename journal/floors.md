# Crossing between floors

## Problem

On the Two floors bed the trunk carries 15 MB/s each way. A job that is spread over both floors sends a quarter
of its shuffle each way, and a copy of its output. For 16 GB that is 550 MB of shuffle in each direction, or 37 s,
while the computing takes about 12 s on half the peers.

## Options

| Option | What crosses |
|---|---|
| Spread: copies of map output stay on the mapper's floor, and reducers fetch across | Half the shuffle, and the output |
| Copies go to the reader's floor | The same bytes, earlier. Not built: reducers already fetch while maps run |
| Both floors map everything, and each keeps its own partitions | Nothing. Not built: it costs what one floor alone does, and breaks for random maps |
| One floor: nearly every chunk has a copy there, so the job runs on that floor alone | The first maps' output, and that of chunks with no copy there |

The first and last are both in the product, because each wins somewhere. `HomeFloor` (`75544a3`) chose from the
rate at which finished maps made output, and the trunk's stated speed. With 3 GB, at `f7e2b6c`:

| Design | Cold, s | Warm, s | MB across, warm | Storm, seed 2 |
|---|---|---|---|---|
| One floor | 17.1 | 9.5, 10.3, 7.4 | 111 | 29.3 s for three jobs |
| Spread | 17.1 | 18.3, 17.6 | 371 | 35.2 s for two |

## What it costs

- **Safety of map output.** All of it lies on 12 peers. In one 16 GB storm 63 maps ran again, against at most 18
  on the bed with no caps. The answer was right, and the run took 1.74 times its calm time.
- **The output's copy on the other floor comes after the commit.** Those bytes still cross, when no job runs.
- **A wrong guess:** the first wave of maps was thought too small to matter. It ran on both floors, before anything
  was known, and its output held up the reduces for 5 to 8 s. In a cold job the slow first maps also hid the need.

## Starting on one floor

Running the first wave again on the job's floor would be quicker than fetching it, but the fourth promise forbids that.
So a job now starts on one floor wherever the trunk could be the limit, and spreads once warm maps show room. Being wrong
that way idles one floor for a wave or so. Being wrong the other way cost seconds of trunk.

The trunk's speed had to be stated, and an office that didn't state it gained nothing. A probe would cost every job, and
waiting reducers alone prove nothing, since overloaded PCs wait too. `Trunk` asks for both at once: reducers that wait for
several holders on the other floor, and hardly at all for their own. It measured 113 and 115 Mb/s of 120, and 52 to 175 in
storms on an overloaded machine. It never fired in runs with no caps, at load averages up to 578.

2 GB on 24 peers, with stores in memory and cores not pinned. One run each, from submit to commit. The machine was shared,
and far busier for the first and third rows (load average 148 to 592) than for the others (36 to 49), so trust the bytes most.

| | Cold, s | Warm, s | MB across: cold; warm |
|---|---|---|---|
| Speed stated, before (`1d8024e`) | 21.9 | 11.1, 6.9, 9.3 | 181; 92, 54, 92 |
| Speed stated, after | 3.8 | 1.9, 1.9, 1.9, 1.9 | 2; 1 or 2 |
| Not stated, before | 10.6 | 7.8, 11.6, 7.3 | 202; 202, 239, 194 |
| Not stated, after | 9.1 | 2.2, 2.5, 2.1, 2.2 | 186; 1 |

The first job of an office that states nothing still pays, as its maps are over before the trunk has been measured.

## Chunks that the floor has lost

Once 5 of a floor's 12 peers had gone, it lacked about a sixth of the chunks. The other floor mapped those, 42 to 67 MB
crossed, and reducers waited for them for up to 2.5 s of a 5.7 s job. The floor now rebuilds them from its half of the
parity, and keeps them. A group of 32 would cost more to read than the trunk does, so only narrow groups count.

Eight jobs in each of two storms, side by side on an overloaded machine (load average 140 to 450):

| | Seed 1, s | MB across | Seed 4, s | MB across |
|---|---|---|---|---|
| The other floor maps them | 96.6 | 934 | 170.2 | 1,457 |
| They are rebuilt | 75.4 | 342 | 126.2 | 583 |

Most of what still crossed came from single jobs that had spread, because maps starved of CPU look slow enough to leave
room. One of them had picked the floor whose workers were cold, so a job came to prefer the floor that the last one used.

## A floor that empties

At 16 GB a storm could hold a job until morning. The first such run left no logs. Repeating seeds 1, 2 and 4 with a
line for each second (every PC's processor and port, the trunk, and the tasks that ended) showed three causes. Two jobs took 17
to 27 s when calm, as the host's speed varied.

1. **The same bytes crossed again and again.** With seed 4 the other floor mapped a third of the input, and kept the
   output. Each time a reducer left, its ranges' new home fetched their pieces across the trunk afresh. Homes left
   faster than the trunk could fill them: 2,430 MB crossed, for a whole shuffle of 2,200, and the job took 169 s.
2. **The floor was chosen by its head count,** with a bonus for the last job's. That job took a floor of 5 PCs over one of 7.
   The first lacked a third of the chunks and could rebuild about half of those. The second could rebuild nearly all.
3. **Rebuilds came last, and then all at once.** A peer only took one when its queue was empty, which with short maps is
   at the end. With seed 1 a source had fallen asleep by then, and some 30 tasks fell back on the trunk together, for 6 s.

| Design for a chunk that the floor lacks | What it costs | Verdict |
|---|---|---|
| The other floor maps it, and readers fetch pieces across (until `1dc6cb6`) | 3 MB of trunk, and again for each new home | Unbounded in a storm |
| The floor rebuilds it (likewise, where it could) | About three maps' processor and port | Leaves the trunk idle, and fails once half the floor has gone |
| The input crosses | 5.3 MB of trunk | More than its output. It remains as a failed rebuild's last resort |
| The other floor maps it and sends its two copies across, paced to the trunk; the floor rebuilds the rest (`1dc6cb6`) | 3 MB of trunk, once | Chosen |
| Both floors run every map, and each reduces half | Twice the mapping, always | Not built: it runs maps again while a copy is in reach, and needs maps that aren't random |

With the fourth came a choice of floor by estimated time, and rebuilds that are queued like any map, one at a time.
They went in together, so their shares are not known. One run each, of two jobs:

| Seed | Before: s, MB across | After: s, MB across |
|---|---|---|
| 1 | 57.9, 52; 38.4, 105 | 48.7, 265 (with the host at its slowest) |
| 4 | 188.6, 2,430 | 45.3, 145 (likewise) |
| 2, on the floor that falls to 3 PCs | 64.7, 723 | 40.9, 328; 44.0, 303 |
| 2, on the other | | 34.8, 108; 25.2, 55; 22.1, 36 |

A job that changed floors then spent 4 s on maps of 650 ms in place of 125, in cold workers. So the idle floor is now
told to warm up. That went in between the first and the last two rows, and was not timed alone.

**What is left** is the third row. Nine of the floor's 12 PCs go within 8 s, four of them within 1.2 s, and a fifth of the
finished maps lose all three copies. Three PCs can't rebuild, so half of those maps' new output crosses the trunk, which is full for 17 s.
Starting again on the other floor would take about 14 s in all, but would run maps again whose copies are in reach.

At `e2e8c26` one run of seed 2 took 61.6 s, 2.51 times calm, with 38 maps run again and 628 MB across. Those figures fit this case, though
its logs were not kept. So the target of 2.5 for the worst storm is not met with any margin.

**A wrong guess:** that the stall was a lost majority of seats, or input out of reach. The job was making progress all along.

## What failed

- A new leader chose the floor afresh, and took the idle one: the job moved, and 134 MB crossed. It now resumes on the
  floor that holds the map output. That was tested in the simulator only. With the machine overloaded, eight jobs in a
  storm had taken 49.8 and 69.9 s, against 2.5 s for a calm job.
- A bed at an eighth of the size, with a trunk of 15 Mb/s, collapsed: up to 96 streams shared a queue of 350 KB,
  heartbeats were lost with them, and a job took 65 s. At full speed, too, one reducer waited 4 s longer than the rest. A fetch
  now opens four streams to other floors, not eight. Heartbeats still share the trunk's queue.
