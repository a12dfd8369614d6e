# The shuffle's layout, and what syncing it costs

## Problem

Beside Spark, the 8 GB job was 2.2 times as fast cold and 1.7 times warm, against targets of 3 and 2. The cold job's
maps spent 622 s in all storing their output, against 19 s when warm. After a pause of 45 s that was 25 s (one run,
`8bea3a8`), so the first guesses, handshakes and the compiler, were wrong. It was the disk, which all twelve peers of
this bed share.

## Two layouts

- **Whole:** one object for each map, with copies on the mapper and any two others. Reducers fetch their pieces into
  scratch files while the maps run.
- **Striped** (`d72d1ba`, removed by `35cd301`): one object for every two reducers' homes, with copies on the mapper and
  those two. Nothing is left to fetch, and a map syncs six files on 12 peers in place of one.

5 GB in 225 maps on 12 peers of two cores, on a quiet 32-core machine, three runs of each in turn. Times are from submit
to commit. The storm is seed 1, and its last answer was checked.

| | Whole | Striped |
|---|---|---|
| Cold, straight after the put, s | 3.64, 3.62, 3.56 | 4.84, 4.26, 4.04 |
| Fifth job, s | 2.08, 2.07, 1.99 | 2.62, 2.75, 2.30 |
| Its CPU seconds | 44, 43, 43 | 55, 57, 47 |
| Its writes to the disk, MB | 2,256, 2,253, 2,251 | 2,291, 2,292, 2,278 |
| Its flushes | 1,772, 1,442, 1,287 | 3,113, 2,532, 2,013 |
| Four jobs in the storm, s | 12.1, 10.1, 10.4 | 13.8, 14.1, 11.9 |

The first two striped runs met a busier host (the cores waited 28 and 6 s, against under 1 s), so the third pair is the
fairest: striping costs about 15%. On 24 paced peers, side by side on a loaded machine ([storm.md](storm.md)), it was
slower in all six storms, and re-ran 22 maps in the first five against 2. Any one lost stripe re-runs its map.

Whole stays. The wrong guess was that fetching is worth removing. All the reduces together wait about 1 s for it, and
the scratch copy never reaches the disk: the 2,250 MB above are three copies of the shuffle and of the output.

## What competes with a job

| Suspect | Finding | Done |
|---|---|---|
| A put's fourth copies and parity | They took 20% of each port during a job: up to 300 MB/s on 12 peers | They wait up to 30 s for jobs, unless a peer is away or there are few |
| The put's own bytes | [Tables](../docs/formats/tables.md) made them a third smaller | |
| A sync for each file and folder | The disk takes one or two flushes for each copy; storing is 0.1 s a map, and holds no slot | Nothing |
| Scratch copies | Never written back here, but they filled the disk until the job ended | One file a range, deleted when it is won |
| The disk itself | A lone 100 MB write with a sync ran at 0.7 to 1.3 GB/s. A warm job writes 2.25 GB in 2 s | Only a smaller shuffle can help |

The cold job above spent 17 to 25 s storing, no more than a warm one. Which change did that is not known: they were not
timed apart, and this put leaves about 4 GB on the disk where the 8 GB one, with its parity, had left 16.

Waiting for parity is a risk, which is why it ends as soon as any peer is away. If a third of the peers vanish at the same
instant during that first job, it stalls on chunks that parity might already have covered.

Appending many outputs to one file was tried only as a script, with 24 threads writing 3 MB at a time on a disk that
others were using. It gave 157 and 826 MB/s, against 486 and 336 for a file and a folder sync each, and 2,243 and 138
with no folder sync. The noise was larger than any effect, and the job already runs at the speed of a lone writer.
