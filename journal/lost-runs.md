# How long to wait for a run that no holder gives

## The problem

Release 0.3.0 [waited two minutes](bugs/napping_holders_rerun_finished_maps.md) if any holder of a needed run might be asleep. One such run holds up every range that must be gathered again, so the whole office idled for under a second of work.
On 1,000 peers a job of 39 s took 151 s when 30% crashed, and 118 s when they slept. Crashes should not have counted as naps. But a peer that others had complained of before its connection closed was taken for silent, and a new leader took every earlier departure so.

## Options

| Wait | Verdict |
|---|---|
| Two minutes for a possible sleeper | Right only if a rerun costs more than time. Kept as `--holder-wait`, with its tests. It now goes by the logged way in which each peer left |
| None | Not built. A peer that has only lost its connection is back in a second, and a cut floor would rerun thousands of maps |
| **As long as the map took, and a second at least** | Chosen: it costs at most twice the best choice |
| Make such losses rare, with a fourth copy | [Built and measured](renewal.md), and off by default |

## What else made the wait longer than it said

We did not time these apart. Each figure is from the leader's log of one job on 100 peers, of about 16 s.

| Cause | Cost | Now |
|---|---|---|
| A sleeper was a holder until its session ended | 6.25 s, by the code | It is out of reach once it is silent and a reader has tried it. Its silence so far counts towards the wait |
| A lost part was noticed only when every task had won | 1 s | Parts are looked over at each departure, and always count as needed |
| A new leader began the wait afresh until it had settled | 2 s | Only a leader that was itself paused does so |

The map's time is that of its first run. Where ten peers share a core that can be 2 s, while the rerun takes 0.3 s on cores that are idle by then. We left that, since desks don't share cores.

## Whichever comes first

A rerun used to replace the old output even if a holder had woken, and for a random map that voids the finished reduces. It is now dropped once the old output is in reach and no reader has lacked it for 3 s.
Without that second condition, a holder that came and went could have every rerun dropped before it ended.

**A mistake on the way.** A new rule gave a task one more attempt if all its hosts slept. It forgot to ask whether a rerun was still needed, and so broke the fourth promise in 2 of 400 seeds of the fault simulator. `LostRunsTest` has that scene.
