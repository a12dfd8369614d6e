# One release at a time

[Two releases side by side](two-releases.md) put a branch into every change of the log's rules, and still let only one release's PCs work. Deleting that took out 1,700 product lines,
and [the converter](frozen-converter.md), the refusals and restarting jobs put back 829. The switch added 967.

## The switch

The leader logs a last entry, and no record after it. Whoever applies it, or hears of it in any peer's seating, stops its seat, rewrites its log with a snapshot at that entry, and starts again as the next release.
So no release replays another's records.

| Question | Choice | Rejected |
|---|---|---|
| A seat that missed the entry | It votes, but can't be elected, and is sent a snapshot | Making it rejoin: it may be needed for the majority |
| A seat that has the entry, and missed its commit | The news names its index and term, so the seat replays that far by itself | Waiting for an old leader, who may never come |
| Where the snapshot is taken | Outside the Raft library, once the seat has stopped | Inside: two snapshots within 3,276 entries corrupt its log |
| Running jobs | All tasks run again | Keeping winners: releases read input differently |
| Choosing the release on a PC | The last one installed hands over, with `exec` | A link that the peer changes: it can't write there. A shell loop: killing it leaves the peer |

## What the tests found

`SwitchTest` crashes, freezes and cuts the power of most PCs within 120 ms of the switch. Forty seeds are kept; thousands were run.

| Guess | In fact |
|---|---|
| Every seating carries the news | The leader's own didn't: 1 of 40 seeds |
| A log that lacks the switch is never applied | The library applies a restored log up to its last membership but one: 67 of 1,500 seeds, and none of the first 40. That much is now checkpointed too |
| Any snapshot can be restored | Not that of a founder who stands by, with assertions on: 2 of 3,000. Restoring it as a voter made the library throw. Its first membership is now the snapshot's |

Without the checkpoint 42 of 44 cases fail. Without empty entries before a switch that lies near one of the library's own snapshots, its log has holes.
One of the last 5,000 seeds, 2866, still misses the test's 30 s. Its three configured peers crashed in the cluster's first second, remembered no other address, and had found no leader by then.

## Times

Twelve real peers went through three switches in a row, on a machine at a load of 200 to 450. Each took 25 s, and 26 to 28 s until all were present. In one peer's log, 7 to 12 s of that was its start.
A command that must hand over took 1.6 s instead of 0.7. No quiet machine was timed, and nothing was run on Windows.
