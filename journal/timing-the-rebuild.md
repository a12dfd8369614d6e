# Timing the rebuild

The rebuilt scheduler, shuffle and workers had only been timed on a loaded machine. Here they ran in turn with
the first release, `ebe29b8`, on 32 cores that did nothing else. [The final figures](earlier-results.md) have an entry of their own.

## Open was slower, and not for the reason expected

The suspects were waits between phases, needless speculative attempts and small maps. There was no speculative attempt, 99% or more
of the input was local, and a warm job's first map was usually done in 0.2 s. The loss was CPU time.

| 8 GB, 12 pinned peers on loopback, three clusters each | Release | `9b7d415` |
|---|---|---|
| Warm seconds, each a median of four | 3.37, 3.51, 2.96 | 3.87, 4.39, 3.76 |
| Cold seconds, both with the warm-up after the put | 5.11, 3.65, 3.67 | 4.84, 4.56, 4.93 |
| Put | 8.9, 9.1, 8.6 | 12.6, 11.5, 12.3 |
| CPU seconds of a warm job, about: workers, peers | 36, 26 | 50, 32 |

Profiles on a loaded machine spread the workers' loss widely: dealing records into buckets, the length code, ordering ties, reading
output back, and the getters. The put's loss is reading back. After [work on the engine](engine-cycles.md) and the changes below,
a warm job needs 1.17 times the release's CPU, from 1.3. At 84 CPU seconds, 24 cores can't take much under 3.5 s, and it takes 3.9.
Only fewer cycles will help. Cold grew worse when [the warm-up went](cold-tasks.md#the-warm-up-is-gone).

## Cold workers filled the trunk

On Two floors at 8 GB, a cold job took 9.5 s against the release's 8.0. It sent 150 MB across, where a warm one sent 60, and its maps spent
330 s storing against 60. A pure map serves both floors if the trunk would finish in half of the maps' remaining time. Cold
workers made that time look long, then sped up, and the job waited for the trunk.

| Each pair in turn, at `fce3e22` | Cold | MB across | Warm |
|---|---|---|---|
| As it was | 10.6, 9.1, 9.7 | 184, 142, 173 | 5.2, 4.7, 4.8 |
| The pace of the last wave of maps, not of all | 10.8, 9.3, 9.2 | 165, 158, 148 | 5.0, 4.6, 4.9 |
| As it was | 10.9, 9.3, 10.4 | 163, 148, 156 | 5.2, 4.9, 5.0 |
| **Expect a speed-up of four at the start, fading to none in 15 s** | 8.4, 8.2, 8.4 | 78, 74, 78 | 4.9, 5.0, 5.1 |

A fresher estimate did nothing, probably because the queue forms while the workers really are slow. It was a three-line trial, and was not
committed. The rule that was kept (`ddc5ec3`) leaves a job alone after its first 15 s. Its two numbers were the first that were tried.
The first run of "as it was" followed the put, and all others a restart. Storms and Desks were not run again with it.

## What a hop costs

Shares of the peers' samples in warm jobs: six peers, five of them seats, 2 GB in 92 maps, on a loaded machine. They overlap.

| | Share | Done |
|---|---|---|
| Network threads: TLS, sockets, framing, control messages | 32% | |
| The event loop, mostly Raft and applying each win on every seat | 12% | |
| Switching and waking threads, in the kernel | 10% | A reader is woken for 256 kB or all that it asked for, not for each TLS record |
| Creating files | 7% | Nothing: most is ext4 searching recently deleted inodes, which other work on that disk inflates |
| The compiler | 6% | |
| Allocating and zeroing buffers | 4% | Up to 16 MB are used again, and freed every 5 s |
| Reading the memory limit for each map; an exception for each object | 1% | Removed |
| Checking free space | 1% | Nothing: it protects the owner's reserve |

**No gain has been shown for these changes.** Zeroing left the profile, but copying took most of its place, probably because zeroing had
brought the pages into the cache. The total was 19,400 samples before and 19,100 after, which is well within the noise, and they were not timed
alone on a quiet machine. The target of 2.5 CPU seconds for each GB moved is far off: here it is about 9, control included. Logging wins in batches,
and receiving on the network thread, were not tried.
