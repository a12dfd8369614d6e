# Ranges from a sample, before the first map

## Problem

Release 0.1.0 [took its ranges from its first 16 maps](key-ranges.md). At 60 TB that is 6 millionths of the input, and the largest range was 4.5 times an even share.
Those maps also had sections of their own, which the feed, the gatherers and the engine all had to know of. And with [bands](bands.md), even the first map must know which keys go to which floor.

## Options

| Option | Verdict |
|---|---|
| Bands of whole partitions, and ranges from early maps | `--reducers 1` would use one floor, and the early maps stay |
| Cut partitions by a second hash | Needs no sample, but part files would no longer be sorted |
| Tell running maps the boundaries just before they write | Saves a round, but a map for one band couldn't drop the other's records early |
| A round of short sample tasks, which store nothing and are not logged | Chosen |

Up to 256 tasks each map 4 MB from up to 16 of their peer's splits, drawn at random, and return 100 keys for each range between them. The round also warms the workers.
Once half have answered, the rest get as long again. A task that fails is an empty sample, since the maps will report the fault properly.

The round is left out where it can't help: when groups are hashed to partitions one by one and there are already enough of those. That is the risk job with default options, whose largest
range on the Desks bed was 1.35 times the mean.

A range is not split again later. The busiest key, which no boundary can help, sets the tail.

## In detail

### Boundaries

These strings sort as the groups do, so any boundaries keep groups whole, and the coordinator can compare them without knowing the job's fields. Boundaries are fragments of keys, and lie in the coordinator's log. It takes them from samples: a sampling task maps 4 MB from the starts of its splits, and returns keys drawn in proportion to their records' sizes.

### How many ranges

- A job gets about three ranges for each slot, shared among its partitions by size: 2,000 at most, and none smaller than about 1 MB of shuffle or 4 MB of input. Past 128 ranges, there is at most one for each 64 kB of a map's input.
- The ranges come from a sample of the keys, for which the map runs on a little of up to 4,096 splits from all over the input. There is no sample, and no partition is cut, if the job has no `partitionBy` and already as many reducers as ranges.
- A group is never split, so one group with most of the data still takes one task. Nor are groups parted whose keys agree in their first 100 bytes.
- A job that overrides `finishReduce` is not split.

`job status` shows the ranges as they finish.
