# The night across three buildings

## Problem

If each split of 250 TB is mapped once and three buildings share evenly, 7 TB leave each: 26 minutes at 40 Gb/s, and 105 at 10.
And at 18:00 they aren't what they will be. The first has PCs to wake, the second is emptying, and the third is in use until 19:00.

All figures are single simulated nights of a twentieth: `--office company --peers 500 --floors 4 --data 12.5TB --disk 150GB --trunk-gbit 4`, with `--site-gbit 2` (campus) or `0.5` (city).
Four floors make rebuilding cheaper than sixteen would. The first planner's vain searches made such a night too slow to finish, so there is no figure from before.

## Once, or in each building

| Three copies and parity | Campus, s | City, s |
|---|---|---|
| Each split is mapped once (`--map-once`), at the best shares. Both were stopped early | 74% mapped at 1,230 | 81% mapped at 3,840 |
| **Each building maps what it holds, for its own keys** | 1,299 | 2,209 |
| The second's roofline, which has every PC from the start and no rebuilding | 649 | 1,662 |

Both stay: the planner chooses for each map, and an impure one is always mapped once. A band for each of 48 floors was not built. A byte would still pass from one floor to another once.

## Steps

| Seen | Change | Its own effect |
|---|---|---|
| A building whose PCs are off looks like one in use | A long job waits for woken PCs before it cuts bands | A test of 24 PCs: from 640 s to under 300. It costs the night 72 s |
| The second building got 15% of the keys, and idled | Its arrivals are extrapolated | **A loss at first:** with four copies, 1,240 s became over 1,470, with other changes. We had assumed that it would hold as much as the fullest. Its copies are now sampled. That was not timed against no forecast |
| Disks half idle, while splits waited to be sent to the third building | A split that two hold is mapped for the own band first | Together with the next row, mapped at 720 s: campus 61% to 70% |
| Floors' links full of top-ups, as splits kept changing their kind | No top-ups while the links need minutes yet | City at 600 s: 33% to 50%, also with new shares |
| A sleeper's backup fetched its whole input across | No such backups then | None seen: those of attempts that stand still remained |
| The city's disks idle | A building rebuilds what it lacks | As much input a minute as its link brings output for |

Not timed by themselves: what must leave a site in the shares, room at the receiving link, orphans waiting while the office fills, and a slow floor as a zone.

## The end of the job

The first row was kept. [The whole company](whole-company.md) was played with it.

| Change | Campus, s |
|---|---|
| Ranges move to PCs that come late; a mapped band is reduced at once; splits on a few busy disks are left for any zone | 1,176, with smaller changes |
| That, and no band for the third building, whose disks end last | 1,232 |

The runs that map once had the first row's build.

## Left

Shares are cut once, so a building that empties later gets no more keys. Decoding a parity group once for all that a building lacks should make rebuilding five times cheaper.
