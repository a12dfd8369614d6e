# A job overran a site's link, and took its own queue for slow PCs

**Found by** `bench/sites`, the first time that its links were really capped.

**How it showed.** A calm job sent up to four times its due across. Heartbeats were lost, seats moved, healthy PCs were avoided or taken for gone, and another client waited up to 14 s for a commit. Every answer was right.

| Cause | Fix | Test |
|---|---|---|
| A run showed progress every 512 kB, which took 10 s, so its map got a backup | Progress for each frame | `StreamsTest.aFileOnASlowLinkShowsItsProgressInSmallSteps` |
| Each new sender started at the whole link's speed, and what it sent too soon stayed in its socket | Peers that are about to send count already, and an overrun is made up for | `TrunksTest.thoseAboutToSend…`, `whatWasSentTooSoon…` |
| A write to another site was compared with those next door, so it could be given up as slow | It is compared with its like | None |

The tests came with the fixes' new calls, so only the benchmark was seen to fail. **It is only partly cured:** [the runs](../three-sites-bed.md) still lose packets. The link between two floors is paced as before.
