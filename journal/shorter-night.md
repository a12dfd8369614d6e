# The night without its busiest key

Single nights of `sim --full-size`, with seed 1 and the model's old prices. None has the [quicker reduce](wide-merges.md), which was not priced on Desks.

## At 18:00

Each row includes those above it.

| Change | Last map, s | Commit, s |
|---|---|---|
| Before, from [an earlier run](one-model-of-a-pc.md) | | 546 |
| [Busy keys are split](busy-keys.md) | 351 | 450 |
| 21,000 ranges, not 10,600; a reduce holds its slot until it is first heard of. Not timed apart | 358 | 437 |
| Boundaries are packed; idle peers take ranges from slow homes; the store rescues chunks to the floor that lacks them, which is most of this gain | 277 | **356** |

The roofline is 259 s. The reduces take 70 s for 52 s of work, and the commit's tags 10 s, in which the leader is fully busy.

- **More ranges.** 10,000 ranges on 4,480 slots are 2.2 waves, which take as long as three. And some home always leaves near the end, which costs one more range. Halving them took the reduces from 86 s to 68.
- **That cost 6 s at the start,** since every PC was sent 11,000 boundaries. They are nearly all one key, so they now go as a list of places and a byte for each use.
- A heartbeat is slower than half a second here, so every reduce seemed to be fetching, and homes were given all theirs at once. None was then left for an idle peer to take.
- The largest range is still 2.3 times the mean, since the sample has 14 keys for each.

**Not built:** two bands on each floor, so that the first is reduced while the second crosses the trunk. By arithmetic it hid 40 s while the trunk set the time.
But every home would follow two feeds, and the leader was two thirds busy with one.

## In the exodus

With nobody leaving, the job from 17:00 went from 461 s to 278. The busiest key had hidden what an exodus costs, since the other ranges had three minutes to recover in.

| Early exodus | Last map, s | Commit, s | Maps run again |
|---|---|---|---|
| Before | | 509 | |
| Busy keys are split; 21,000 ranges | 277 | 451 | 18 |
| With the last row above too | 259 | 532 | 25 |
| **That, and runs are copied while two remain** | 281 | **363** | 2 |

About 1.7 PCs leave each second, and each one's ranges need every run again. A lost run takes a minute to make again, and meanwhile the next is lost.
Runs were renewed only if one PC in 50 left within 10 s. What matters is how often any run is lost, and that grows with the office. So they are now renewed also if ten PCs leave, and they are one in 400.

363 s is 1.31 times calm, which **misses the target of 1.15**. The mid exodus took 336 s, or 1.21, and the late one 309 s, or 1.11. The calm night was played before the last two changes. The maps now end 71 s later than in the calm, and 22 of those are the renewal's.
Their tail is the next thing to look at: in the second row, the last 1% took 55 s.

## With kept state

On five real peers, with keys of 60% and 15% in 4 GB and no new file, six next nights took 0.69, 0.36, 0.34, 0.36, 0.36 and 0.34 s. With whole groups they took 0.42, 0.50, 0.50, 0.55, 0.38 and 0.46.

At a quarter of the size, the next night took 66 s with split groups and 57 s with whole ones. There the busiest key's base takes only about 9 s, and both nights wait for runs to be fetched or rebuilt.
The full size was not played. At first every such night lost its base: the model gave no parity to a state of over 8,192 runs, whose commit is deferred.
