# Relayed editions

The feed has since given way to [lists that depots keep](depots-list-runs.md).

## Problem

Every reader of a band got every edition of [its feed](gathering.md#the-feed) from the leader. Readers and runs both grow with the office, so the leader's bytes grew with its square.
They were two thirds of all that it sent on a night of 4,000 PCs. At 10,000 PCs and 40 TB the modelled leader fell behind for good, and with the feed made free that night took 353 s.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Store editions as objects | Three synced copies and a log record for news that is stale in seconds, and three holders would then serve thousands of readers |
| A tree of peers that answer in the leader's place | The leader must hear from each reader which runs it lacks, and judges that reader. `complete` would be second-hand. A sleeper near the root makes a whole subtree time out |
| A standing relay for each floor | It needs appointing, replacing, and catching up after a failover |
| **The leader answers everyone, but most with a hash and an address** | Chosen |

## How it works

The first reader of a floor to be answered gets the editions, and keeps them for ten seconds. The next 32 get their SHA-256 and that reader's address. Then another gets the editions.
So a relay is a peer that has just asked, and nothing about relays outlasts five seconds on the leader. A new leader has nothing to learn.

A reader whose relay is silent for a second, closes, or sends other bytes asks the leader again, for the editions themselves. The hash is not a CRC, because a PC that may not
hold a seat must not be able to speak for the leader. All this is below `Caller`, so the real gatherer, both simulators and the stand-ins use it unchanged.

An answer is relayed only if it has 500 bytes, and 4 MB when multiplied by the band's readers. The last editions of a job, which every reduce waits for, are small and take one hop.
A reader that lacks nothing now asks once in each gap between editions, up to five seconds, where it asked every second. That changes nothing up to 500 readers a band.

## Figures

- Modelled, 7,500 PCs present and 40 TB: the feed was 173 MB of the 925 MB that the leader sent. That night had three sites and [other changes](leader-cost.md), and was not played without relays.
- The fault simulator's offices are too small to relay anything. With both thresholds set to 0, 40 seeds passed, with 2,825 referrals, of which 30 fell back to the leader.
- Eight real peers with those thresholds made 60 referrals in a risk job, whose output equalled that with one reducer. What the second hop costs them in time has not been measured.

## Open

Each reader still keeps a few hundred bytes for every run of its band. That is tens of MB on a night of 250 TB.
