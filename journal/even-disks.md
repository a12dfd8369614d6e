# Evening out the disks

## The problem

A history that is put by day lands on the quarter of the desktops that are free. Three nights later, in a twentieth of the campus, twenty of them still held 154 GB each and the other 92 of their building 35, and the job waited for those twenty.
And a new PC got nothing until some other disk was crowded.

| Cause | Change |
|---|---|
| Moves waited while over half of the PCs were away. A company has 75% away by day and 54% by night | A crowded disk that is present sheds at any time. Other moves still wait |
| The old copy went only when all four holders were present, and until then its group could move little else | `Mover` gives it up once the new copy has been read. As many copies exist as before, and as many are present |
| A disk sheds a random part, which shrinks as it empties. By arithmetic one draw takes three times the mean only to 1.46, and there was one a day | One every ten minutes |
| Only a crowded disk shed | While a zone has a disk under half of its mean, all above the mean shed to it, until it is within a quarter |
| PCs that the job had woken slept five minutes after it | A PC stays on while it takes copies, as it did while it served them |

Moves use repair's routine share, as before, and none runs during a job.

## Evener is not better

All are simulated twentieths with seed 1. The first three rows' nights had 0.5.0's scheduler.

| | Fullest disk after a day; four | History in reach at noon, day 4 | The job at full size | A site dark: the history's copies; in reach at noon |
|---|---|---|---|---|
| Before | 89%; 84% | 98.8% | 1,410 s | 4.25; 95% |
| All crowded disks shed | 73%; 68% | **80%** | | |
| But a chunk's only copy on a PC that stays by day is kept | | | **1,469 s** | **4.48; 77%** |
| **That is its likeliest such copy, and copies move only within a site, to PCs that attend the jobs** | 89%; 88% | 99.6% | 1,259 s, with leases | 4.26; 94% |

- **Noon needs the skew.** With less in reach by day, repair rescued last copies each morning, and the disks grew.
- Dark nights look like working days to the store, so PCs that are merely on at night passed for ones that stay by day. Hence the likeliest holder, and not any.
- **The third building is in use until 19:00,** so at 18:00 its few free desktops are all that it has. Evened out, its chunks lay on PCs that the job couldn't reach, and its band waited for the link: 92% busy for the last 300 s of the maps.
  So those desktops stay full on purpose, and they are the fullest disks of the last row.

## Dark nights

21 coarse nights, of which the first follows the load. With a site dark that one is missed, before and after.

| | On time, of the other 20 | Median, minutes | The history's copies at the end | All data, at the worst hour | TB moved a day |
|---|---|---|---|---|---|
| A site dark, before | 20 | 50 | 4.25 | 5.07 | 10.9 |
| With [waking ahead](waking-ahead.md) and this | 20 | 45 | 4.26 | 5.05 | 11.9 |
| A floor dark, likewise. The manual had 41 minutes and 4.27 | 20 | 39 | 4.05 | 4.58 | 8.2 |

**With a floor dark, the night after the load is not safe.** In seed 1 it was on time, but by [the odds](dark-nights.md) would have been missed with every real chunk; without these moves the odds were good, and it took 106 minutes.
Seed 2 missed it with and without them, and ended the day with a disk at 99%, against 86%. Neither difference was traced.

**What evening out gains the job by itself was not measured** for the chosen rules, nor how even the first two buildings become. The last row of the first table has leases and lists of depots too.

## Two small disks traded copies

A test of crowded disks passed only with its seed. It asked for no move between the 15th and the 20th minute, and so took the next round of evening out, which is due at the 20th, for a fault.
An hour of each of twelve seeds showed a real one in the first: 236 copies in two minutes. Two moves at once took a disk of 40 chunks from having room to being crowded, and left their source with room.
A move's target must now have room beside what it is already fetching. The test counts how often one disk is given one copy.

## Why the campus slowed from 19.6 to 24.6 minutes

**It was not traced.** No old commit was played. Ten of the 128 commits between the two touch the model, the balance or the shares, and four of those change how bands are cut.
What is new is how much the night hangs on that one cut. It is made once, from 45 s of arrivals and a rough formula. Changes that only moved the cut or the copies gave 1,410 s, 1,469 and over 1,500, and each was held up by another building's link.
So single nights can't tell five minutes of regression from a different cut. Bands that can be cut again would cure both.
