# Less disk

## The problem

A chunk has four copies and as much again in parity as one copy, and rescues fill what is left up to six. The modelled company's fullest disk was at 87%. The aim was 4.25, with nights as safe.

## Options

| Option | Verdict |
|---|---|
| Keys for the copies and for the parity | Three copies would still have grown to six, since a rescued copy is kept while there is room |
| Less parity: 3 + 16 for 32 | With 45% away, a group lacks 10 blocks of 48 on average, and 17 end it. That is one group in 120, by arithmetic. Not built |
| **One key, the limit,** from which the layout follows | Chosen |

The limit caps a group's logged copies when they are read, and doesn't rewrite them. So it applies to what is stored, needs no new parity, and can be undone.
Parity and moves are still held to six. Held to 4.25, a move would never have found room, and the store would never have learned who goes home.

## First results

All 40 nights at 4.25 were on time, at 4.14 and 4.28 copies on the last day, and 4.59 and 4.33 at the worst hour.
Where the same people leave, the job is back within a fifth of its time once the store has learned that: 12.1 minutes on the first night, and 6.5 on the twentieth. Where anyone may leave it stays over twice as long, since it rebuilds 4.3 TB a night in place of 0.15.
In the company, which wakes PCs, it cost 2 minutes in 36. With a site dark, last copies took it to 5.1.

It was off by default for that reason. Nor is it as safe: the model has 2,000 chunks, where an office has millions. With 45% away at random, a group is out of reach with a chance of 3 in a million, against 3 in a hundred million with four copies. So one evening in four, some group of 60 TB would wait for a PC.

## Making it a default

Waking removes both objections, so **the limit follows from `wake`** unless it is set. These are 20 nights of an eighth of the full-size office. The last column is the stranded groups that [the odds](dark-nights.md) expect in all 20 at 60 TB.

| `--office any`; `same` | The history on disk | Median, minutes | Stranded |
|---|---|---|---|
| 6 | 5.02; 5.01 | 5.8; 6.0 | 0.004; 0.001 |
| 4.25 | 4.02; 4.01 | 12.9; 7.0 | 2.3, most of them on one night; 0.5 |
| 4.25, with waking | 4.01; 4.01 | 6.3; 6.0 | Under 1 in a billion |

The limit could instead follow the attendance that the store has seen. But a calm week would then take the fourth copy just before the first storm, and each change of mind moves a whole copy. Not built.

### Keeping to it in the company

There three quarters of the PCs are away by day, and a trim needs all four holders at once. So every spare copy stays for about a week. Each row adds to the one above, but for the two kinds of move; the figures are from day 11 on.

| | The history: mean; worst | In reach at noon: history; last output |
|---|---|---|
| The old default, 6 | 5.16; 5.25 | 97%; 100% |
| 4.25, with a job's input rationed as other last copies are, and results spared | 4.38; 4.48 | 79%; 100% |
| Who stays by day is no longer learned at night | 4.27; 4.42 | 92%; 100% |
| Moves held to the limit over all data (not kept) | 4.14; 4.16 | 97%; 96% |
| **Moves held to it in each group** | 4.20; 4.24 | 94%; 100% |

- With over 60% away, a moment counted as a working day, and the company's nights just pass that. We first dropped this fix, since on the eighth day it seemed to gain nothing. The run without it showed otherwise. That row also has waking for parity.
- Held to the limit over all data, nothing moved, since the newest outputs use the room. The fullest disk stayed at 90%, and in the first ten days as little as 41% of an output was in reach.
- With a site dark each night, holding each group's moves took the history from 4.74 to 4.26.
- Rationing the input's rescues showed no gain by itself in calm nights. It wasn't timed apart with a site dark.
- Until results were spared the limit, 46% and 67% of the second and third outputs were in reach at noon; then 89% and 100%.

All data together comes to 4.3 or 4.4 at the worst hour, and 4.8 with a site dark each night. The fullest 150 GB disk is at 85%.

### Why not 3.75

| Parity for 32 chunks, with a site dark | The history | Nights | On time by the odds, at a twentieth of the size |
|---|---|---|---|
| 32 | 4.26 | 2 to 21 | 19.997 |
| 24 | 4.03 | 2 to 21 | 19.2, which is about 16 at full size |
| 16 | 3.79 | 1 to 10 | 4.1 |

The modelled nights were on time in all three, so without the odds we would have taken the last. `disk_copies` still starts at 4.25.

### The trash

Under a lowered limit it gives up its parity, once its group has been read and found sound. That verdict is kept for a day, or each of 32 holders that came back would have the group read again.
With an output replaced each night, outputs went from 1.0 of parity to 0.33. At 6 the trash keeps what it has until a disk fills, so that a mistaken `rm` costs no rebuilding.
