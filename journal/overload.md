# Overload must not feed itself

## The problem

One job within the stated limits [took 1,000 healthy peers down](bugs/relisted_runs_silence_their_readers.md). No single step was wrong. Each made a busy process busier:

1. A home's work for a listed run grew with its ranges, under a lock that its loop took.
2. Its late heartbeats had the leader list all its runs again, for every reader.
3. The leader visited every lost output in every tick, at 7 to 10 µs each.
4. Whole lists went to each returning keeper and each repeated request, with a bound for each link but none for the process.
5. `status` and a cancel waited behind all that, and `status` then said that there was no leader.

The machine was too crowded for timings, so the figures here are counts. Only the chosen designs were built. The others were weighed on paper.

## A home's account

| Option | Heap for 200,000 runs and 3,000 ranges | Verdict |
|---|---|---|
| A map entry and an extent for each piece | 66 GB | What there was |
| A bit for each piece | 75 MB | Still a product, and a listed run still costs a look at each range |
| Runs share sets of ranges | Small as a rule | Copies that arrive in different orders make a set for each run |
| Fewer ranges at a time, in waves | Bounded | The later waves would fetch nothing while the maps run |
| **Ranges take turns, and a run has all up to some turn** | 5 MB, and 6 for the places | Chosen |

A read brings all that its run lacks, so one number says what a run has. A range that is added, or loses pieces, takes the next turn. Only a range that was copied from another home, or lost some pieces, also has a bit for each run, until it is reduced.

Places go into blocks of 56, in the file of their range's pieces, so no more files are open. Each block holds the place and the checksum of the one before. A block that can't be read back has its pieces fetched again. One row for each run, with all its ranges, would be written faster, but a reduce would then need a read for each run.

The loop posts to a `Gathering`, and whoever next takes its lock applies the posts first. So a reduce still sees the listing that came before its order. Two more locks lay in the loop's way, and were found by reading: `PieceMemory`'s, which is held over calls of the file system, and `JobSpace`'s.

Heartbeats stay on the loop. A thread of their own would keep a peer present whose loop is stuck, and its work would never move. They go ahead of the loop's backlog. The check for a silent leader must not, since its orders may be in that backlog.

## A holder's absence is one fact

A listing now says of each named holder that it answers, is suspected or is absent, and readers apply that. A run is listed again only to name a holder that its entry lacks: it has gained a copy, a reader has missed it, or all that were named have gone.

Naming all three holders from the start would need no such widening. But runs would then share a shelf only with their own writer's, and an entry would take about 170 bytes for 16.

On three simulated PCs, six naps had 3,870 entries sent to keepers. Now they have none.

**A wrong guess.** It seemed enough not to give a list back to a depot that returns in a new session. But the same peer was then drawn as a stand-in, and got the whole list at each return. A list now makes do with one keeper before it goes twice to the same peer.

A page has 1,000 entries at most, and an answer about 256 kB. Only a list's end has a hash, so a reader keeps one keeper's answers aside until they reach it. A new leader lists 10,000 runs in a turn.

## Lost outputs

Outputs are grouped by their holders. A holder that comes or goes costs a look at each of its groups, and at outputs only where no holder serves. A loss is looked at when its group, its copies or the need for it changes, or at a time of its own; and 3,000 at most in a review.

There is no sweep to catch an event that was missed. The check before each rerun is ordered, and readers' reports of what they miss, do that. The scheduler is offered only so many reruns as its slots could start, and a thousand more.

With 4,000 outputs lost, 100 quiet ticks ask the store nothing. Nor do 20 departures of a peer whose runs another serves.

Reruns that fetch or store take no slot, and only a slow leader had held them back. On 200 modelled PCs, of which a floor went dark with 13,600 outputs:

| | Seconds | The leader's thread, while maps ran again | Reruns under way on each PC |
|---|---|---|---|
| 0.6.0 | 161 | 91 to 100% | 17 to 29 |
| With the losses indexed | 162 | 37 to 57% | 37 to 81 |
| And 16 for each slot at most | 160 | 25 to 28% | 16 |

## Backlogs

| Option | Verdict |
|---|---|
| A fixed share for each link | 50 kB at 10,000 peers, which a snapshot or a large answer would never pass |
| Close the link with most unsent | It frees memory at once, but the peer's new session starts from the whole truth, which is more load |
| Encode only while the socket takes more | It moves the bytes from direct memory to the heap, and bounds nothing |
| **A link may have as much as is still free** | Chosen. The pool is a quarter of the heap |

A reserve of a sixteenth takes 8 kB from each link, and the seats' messages. When a sixteenth of the heap has been received and not handled, links that have over 8 kB of it stop being read. Seats' links read on, or a backlog would cost the quorum.

## Pressing requests

`status`, a job's status, the list of jobs and a cancel overtake the loop's backlog. The seats' lane would have let one script that polls in a loop starve all heartbeats, so they have a lane that rests for as long as it has run.

The request's first step was not enough. A read waited for the backlog three more times on its way through the log, and a cancel for its batch and for its keepers' answers.

Seats tell a client whom they follow. If most name one leader, `status` says that it is busy or out of reach, and not that there is none.

## Many jobs

With 800 queued jobs, ten simulated seconds allocated 40.6 GB, and 42 times as much as with 100. Now it is 5.5 GB and 12 times, part of which is the simulator's own. Three changes were measured only together: `Dealer` stops at a job's second rival, `Preemption` sums over the jobs that have slots, and a logged queueing time no longer has the scheduler follow the log.

## What is left

- Repair still looks at each run of a peer that is suspected, 5,000 in a tick.
- A group of outputs that has no other holder is looked at whenever that one comes or goes.
- An overtaken read keeps its thread until its stream ends: one for each holder at most.
- The loop writes its own log lines. If that disk hangs, the peer falls silent and its work moves.
- A new leader still enters all winners in one action, and a new seat loads its snapshot in one. **The model was wrong about this:** its longest action took 0.4 s with 182,000 maps, where real successors took 3 to 7 s. Up to 11 new seats in a run counted as away, and leaders were given up with no fault. `LongActionsTest` is expected to fail.
  Pulses on a session's link could bridge the loading, as they do between seats. Why they didn't save those leaders is not known.
