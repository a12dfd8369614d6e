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

The first and last are both in the product, because each wins somewhere. `HomeFloor` (`75544a3`) chooses from the
rate at which finished maps made output, and the trunk's stated speed. With 3 GB, at `f7e2b6c`:

| Design | Cold, s | Warm, s | MB across, warm | Storm, seed 2 |
|---|---|---|---|---|
| One floor | 17.1 | 9.5, 10.3, 7.4 | 111 | 29.3 s for three jobs |
| Spread | 17.1 | 18.3, 17.6 | 371 | 35.2 s for two |

## What it costs

- **Safety of map output.** All of it lies on 12 peers. In one 16 GB storm 63 maps ran again, against at most 18
  on the bed with no caps. The answer was right, and the run took 1.74 times its calm time.
- **The output's copy on the other floor comes after the commit.** Those bytes still cross, when no job runs.
- **A wrong guess:** the first wave of maps was thought too small to matter. It runs on both floors, before anything
  is known, and its output holds up the reduces for 5 to 8 s at 3 GB. In a cold job the slow first maps also hide
  the need, which is probably why that job gained nothing. Running those maps again on the job's floor would be
  quicker than fetching them, but the fourth promise forbids it. Starting on one floor, and spreading once the
  trunk is seen to have room, has not been tried.
