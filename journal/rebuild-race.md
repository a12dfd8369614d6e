# Rebuilding from the first blocks that arrive

## The problem

A rebuild is a sum of 32 blocks that runs in step, so it moves at the pace of its slowest source. In a storm a source goes every two seconds. Each time the reader waits for it (1.25 s, and up to 8 s after false alarms),
asks the leader for another recipe, and [carries on](resuming-rebuilds.md). In a real storm on 1,000 peers the last 118 maps of 9,115 took from 45 s to 73, and map attempts spent as long fetching as computing.
That run kept no log of its rebuilds, so we infer that they were the cause.

## The design

A recipe may have **spares**: one more block for every eight. Its reader then streams each block apart, and decodes every 256 kB from the first that bring it (`BlockRace`). A source that is slow or gone is simply not among them.
Only when the spares are spent does the reader ask the leader, and it keeps what it has.

| Option | Why not |
|---|---|
| Fetch whole blocks, and decode at the end | 195 MB of scratch for each rebuild. Decoding by stretches needs 9 MB |
| Spares that a sum turns to after a failure | It saves the call to the leader, but not the wait for a sleeper or for the slowest source |
| Always race | All blocks come through one port, 1.6 s at 1 Gb/s, and those of another floor cross the trunk unsummed. A night has thousands of rebuilds, and few departures |

So the leader adds spares when a quarter of a source is expected to go in the 3 s that a rebuild takes: for 32 blocks, from 0.26% of the peers a second. Repair and clients always use sums.

## What it gained

The Fleet in the full-size model, through 18 storms of `bench/harness/storm.py` with a span of 23 s, which is the calm job's time. The six with a late exodus rebuild almost nothing, and so show the noise. Each row has those above it. Figures are mean seconds.

| | 12 storms with rebuilds | The worst | 6 without |
|---|---|---|---|
| Sums | 44.4 | 50.7 | 42.9 |
| **Races,** and [one rate of departures](#one-rate-of-departures) | 43.3 | 51.9 | 42.6 |
| **No backup for a rebuild** that is getting on | 43.6 | 51.6 | 44.4 |
| A lost run's map stops waiting when 12 s of maps are left, and not 2 | 43.5 | 50.9 | 44.1 |

**None of these is a gain that the model can show,** since a storm's time varies by 3 s with any change. A flow model had promised 13%.
Storms with no rebuild take as long as the others, so rebuilds are not what makes a modelled storm twice as long as a calm job. In one trace the cores were full of renewals, 642 maps ran again, and half of the slots were unstaffed for the reduces.

The first two are kept all the same, for what the model lacks: its sources are all equally quick, it has no false alarms, and its leader answers sooner than a real one in a storm. [On real peers](a-real-storm.md#on-real-peers-again) a race took 2 to 8 s, and a sum with spares 4 to 17, in different storms.
A test of real streams shows only that a hung source is not waited for. The last was dropped, as it ran 3% more maps again.

## One rate of departures

The scheduler had a flag for a storm, and `Speculator` an estimate of its own. Now all go by the part of the peers that went in each of the last ten seconds.

| What | Before | Now |
|---|---|---|
| Rebuilds at once | One for five slots in a storm, and otherwise any number | One for 1 + 400 × the rate |
| Cores that cold peers staff | Half in a storm | Less by 100 × the rate, down to half |
| Backups against a departure | One rule for transfers, and one for computing | If the rate times the time at risk is over 3% |
| The scarcest input first | In a storm | Always |

**A wrong guess:** that the rate would do by itself for staffing. One crash among 15 peers is 0.7% a second, and its replacement was no longer called up. A test caught that, and the first 0.8 departures a second now don't count there.
