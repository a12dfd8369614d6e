# Seats in a storm, when standbys take half a minute

## The problem

In [the first storm on 1,000 peers](fleet-runs.md) the office had no leader for 25 s. We laid the trace beside the leaders' logs:

| Second | Event |
|---|---|
| 10.0, 10.8 | A seat crashes, and then the leader |
| 17.0, 20.9, 22.6 | Three more seats go |
| 23 | The only promotion of a standby |
| 25.0 | The new leader crashes. Four of nine voters are left |
| 44.7 | The first of them is back, and so is the quorum |

Later seats stayed voters for 47, 78 and 100 s after they had gone. A vacant seat waited for a ready standby, and one became ready about every 20 s. In the simulator that takes milliseconds, which is why
[dropping seats sooner had gained nothing there](leader-changes.md#sleepers-that-take-the-majority).

**A wrong guess:** that the election had been slow, as on earlier Fleets. It took 1.5 s each time that a majority was there.

## Why standbys were slow

The logs didn't say, so these come from reading the Raft library. `SlowStandbysTest` then showed the first two.

| Cause | Change |
|---|---|
| A leader's snapshot drops every entry that its *voters* have. A standby that is 20 ms behind must load the whole snapshot | The leader keeps the last 3,276 entries, as followers do |
| Under a large job a snapshot is due every few seconds, and each starts a newcomer's transfer again | It waits while a member that answers is further behind than that. The library's own snapshots, every 32,768 entries, still bound the log |
| Parts of 1 MB came one for each round trip | Four at a time. In the test, 83 parts would have taken 27 s |

## Not waiting for them

Nine voters of which two have gone can lose two more. Seven voters can lose three. So a vacant seat is now given up at once, down to five, whether or not a standby is ready. A silent one becomes a standby, so a false alarm costs no transfer.
In the test six of nine seats go, 2 s apart, while no standby can load; that stopped the office before.

The price is that for a while a commit needs three of five disks and not five of nine. A put or a job's commit waits for three PCs in either case.

Not built: fewer and larger entries, which would make snapshots rarer but leave a newcomer more to replay.

## That was not enough

The second storm kept its quorum through the exodus, and lost it at second 49, for 75 s. Standbys now logged their times: 4 to 20 s, for a catalogue of a few MB. The leader's round trips took 0.4 to 2 s, and a newcomer
needs a dozen, besides a cold start of the seat's code. In 40 s seven members went and two caught up. The group shrank to five, and three of those went within 10 s.

So a large office now keeps up to eight standbys, which load while it is calm. The price is the catalogue, with its keys, on 17 PCs in 600 or more, where it was on 11.
