# Gathering: a shared feed, and no merge before the reduce

The feed has since given way to [lists that depots keep](depots-list-runs.md).

## Problem

In release 0.1.0 each gatherer asked the leader where outputs were, and asked again for those that it had failed to get. Offices of 100 or more ran other code for this than
small ones. A fetch was a batch that waited for its slowest holder. Its choices were mixed with threads and clocks, so the simulator had a second version, which had drifted.

## The feed

Each band has a list of editions in the leader's memory, each encoded once. A reader keeps a cursor. Peers are numbered when first named, so a run costs about 35 bytes.
Departures and returns are in the feed too, so readers go by the leader's failure detector and don't each find out for themselves. A run is listed again only when
a reader has asked for it and it has a holder that was not named. Listing it at every change of holders would have doubled the feed in an exodus.

A run is known by a digest of its place and content, and not by its object. So a new leader's feed, or a map that ran again with the same output, costs a reader nothing.

`FetchPlanner` makes the reader's choices, in `core`, and the simulator runs it. Each holder has a queue and one read at a time. A read that stands still is overtaken by reads from
other holders, and is not cancelled. That replaces three kinds of patience, and a false alarm costs some bytes but no connection.

**A bug that the simulator found at once:** a run whose only holder was the reader itself, with a rotten copy, was retried with no pause, and virtual time stood still.

## Merging as it goes: not built

The plan was for a home to merge each 400 MB of pieces into one local run, so that a reduce merges a dozen. That needs a worker and a slot during the maps, and
writes no less. It was meant to avoid a second pass, which a reduce needed above 4,000 pieces. The engine now takes one pass over 13,000 pieces of any size, or 25,000 small ones, in 1 GB.
On the Desks bed a range has under 1,000, and bytes written are 4.1 for each byte of shuffle, against a target of 4.3. A night whose bands have over 13,000 runs would need larger maps, or this merge.

## Waiting for those who are away

| Who | Waits for | Why |
|---|---|---|
| A home | As long as gathering its ranges again would take, if the maps have longer than that to run | A sleeper keeps what it has, and a wrong guess costs at most twice the best choice |
| A run's holders, while other maps are pending | Up to two minutes | Running the map again later costs no more than now |
| The same, once reduces have run, for a map not declared pure, if a holder fell silent | The reduces' work so far, up to two minutes | Its second output may differ, which voids them all |
| A band's floor | As long as the job has run, up to two minutes | Moving it may mean mapping it all again |

These were set by that argument, and not tuned. The third weighs waiting against the slots' time and not the job's, so it errs toward the fourth promise. At first it
applied to killed holders too, and an audit saw a 20-second job stand for two minutes, with no stall shown.
