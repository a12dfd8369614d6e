# Two copies on each floor

## The problem

From 64 peers on, a chunk had three copies: two on one floor and one on the other. After the exodus a floor lacked a fifth of the
input, and map output for all of it had to cross the trunk. Repair also copied every chunk that was down to one holder while
the job ran, mapped already or not.

## Layouts

64 fake peers under the real placement, 640 chunks, and 200 random sets of 19 absent peers. The last two rows are calculated.
"Trunk" is the time that the Desks bed's 55 GB shuffle needs of it, if both floors map what they hold and take half of the keys.

| Copies + parity for 32 | On disk | A floor lacks: mean; the worse floor | No holder present | Trunk, s |
|---|---|---|---|---|
| 3 + 32 (`ebe29b8`) | 4 | 19.1%; 22.9% | 2.3% | 122 |
| **4 + 32** (`3ece9df`) | 5 | 8.6%; 11.3% | 0.6% | 58 |
| 5 + 24 | 5.75 | 5.9% | 0.2% | 41 |
| 6, no parity | 6 | 2.7% | 0.07%, and the job waits | 19 |

With four copies the disks need about 90 s for the same phase, so a fifth gains nothing there. It would also take the room that
rescues use in an office, where 45% are away at 18:00. The last row of the next table shows what those save.
The number of copies is the leader's choice alone, so stored groups get their fourth with no new parity and no new record.

A job's output may be written to one floor. Its fourth copy would then make three and one, so a floor with fewer than two gets
another, and the surplus is trimmed.

## Where a rescued copy goes

A last copy that parity covers could be rescued to the floor that lacks it, which would also shorten the night. The office model says
no, though its job keeps mostly to one floor and so gains little from it. 4,000 PCs, 60 TB, seed 1; each cell has the offices `same` and `any`.
Every night that was played was on time. The variants were a line or two each, and were not committed.

| Covered last copies | Nights | Job, minutes: median; p95 | Copies | TB a day, the first included | Night 4: TB |
|---|---|---|---|---|---|
| `ebe29b8`: three copies; rescued during the job too | 20 | 12.5, 14.6; 18.0, 17.8 | 5.52, 5.69 | 15.6, 20.1 | |
| **On their own floor, until the job starts** | 20 | 12.4, 13.0; 14.2, 14.1 | 5.86, 5.69 | 16.2, 20.1 | 16.5, 16.0 |
| On the other floor | 5 | about 14 | | | 20.1, 20.2 |
| So is every chunk that a floor lacks | 4 | 14 to 17 | | | 25.1, 24.7 |
| Never | 20 | 12.9, 18.0; 18.0, 18.7 | 5.45, 5.18 | 17.4, 26.7 | |

The fourth copy doesn't cut the traffic: rebuilds fall from 2.2 to 0.8 TB a day in `any`, but each night's output needs one more copy.
It halves the first night, which had been the worst.

## One rule for yielding

Covered last copies wait while a job runs, at any size. The job reads such a chunk sooner than a rescue would, or has read it already, and
one that loses its cover is rescued at once, as before. That replaced a rule for storms in a crowd, one for clusters of 64 or more,
and a longer search of the queue for 100 or more. What each of those was worth by itself was not measured.

## Two loops that the tests found

With small disks on one floor, copies were moved off it because it was crowded, and then given back because it was short. Now a
short floor is given a copy only where one could stay, one at a time, and a floor's only copy moves within its floor.
