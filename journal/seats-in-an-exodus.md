# How often an exodus takes the seats

## The problem

One of 29 exoduses on 100 local peers stalled until everyone came back, and left no log. In that bed 30% of the peers crash within about a second. The guess was that five of the nine seats had gone.

## What the seats' own simulator says

The real seat code, nine seats and three standbys, with each of 40 peers crashing with a chance of 30% at a random time within the span. "Saturated" is `Office.saturate`: one sync in five takes up to 400 ms, and loops stall for up to 300.
An exodus counts as lost if a client had no commit for 7 s. There were 300 seeds in each cell.

| They crash within | Syncs of up to 20 ms | Saturated |
|---|---|---|
| One instant | 25 | 25 |
| 1 s | 0 | 6 |
| 2.5 s | 0 | 0 |
| 6 s | 0 | 0 |

Five more runs in the first row are left out. Most of their seats stayed, and the client was new and knew only three addresses; we take it that those had all gone, and didn't check.

So the guess fits: 2% on a saturated machine, against one in 29. It is not proof, since that run can't be traced.

**In all six losses within a second, the leader was among the leavers.** While it lives, it replaces seats faster than they go. After its fall nothing moves until a successor has committed its first entry, and each move then takes two changes of members.

## What could make it rarer

| Option | Gain | Price |
|---|---|---|
| Quicker moves under a living leader | None: those exoduses are already survived | |
| Eleven or thirteen seats | An instant's loss falls from 9.9% to 7.8% or 6.2%, by arithmetic | The leader, which is the bottleneck, sends every record to two or four more PCs, and they hold the keys |
| A quicker first commit and first move after an election | At most these 2% | Not tried. It belongs with a successor that starts warm |

Nothing was changed. A real exodus takes ten minutes, not one second. The hundred exoduses on real processes are still to be played.
