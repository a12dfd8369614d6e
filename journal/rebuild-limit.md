# Rebuilds in a storm

## The problem

In two storms of [the fifth Fleet run](fleet-runs.md), a fifth to a third of the input was still unmapped when the exodus ended. With 55% of the peers away, about a tenth of it had no holder.
Orphans go first, so every slot took one: 180 rebuilds at once, each reading 32 blocks.

| | Storm 3, cold | Storm 5 |
|---|---|---|
| Rebuilds that ended with their chunk; mean seconds | 142; 19 | 172; 12 |
| Those that ended without | 827; 15 | 506; 13 |
| Sources lost on the way | 4,700 | 3,400 |
| Machines with under 5% idle | 70% | 65% |
| Maps a second, against 750 when calm | 35 | 30 |

It was congestion collapse. A rebuild loses 0.8 sources a second, and [carries on](resuming-rebuilds.md) with a new recipe. But each of the other sources had sent up to 2 MB ahead, a third of a block, and that was thrown away.
So slower rebuilds wasted more, which made all slower. Alone, one takes 2 to 4 s.

## Options

| Option | Verdict |
|---|---|
| Fetch 32 raw blocks, and decode at the end | Not built. Nothing is wasted, but half cross the trunk, and it is a second mechanism |
| Rescue the last copies of unmapped input | Added later, and [removed](fleet-storms.md). We had thought it needless, since such a chunk is mapped first. But slow stores fill the workers' queues, and 3% of the pending splits still lost their last holder. [Rescuing all input](resuming-rebuilds.md) had lost |
| **Give up on a silent source after 1.25 s** | Added later. Only for recipes of 24 terms or more, since a small office may have no other block |
| **A window of 512 kB for a sum's streams** | A quarter of the waste, and of the memory |
| **The same sources again after a failure** | They had been shuffled, so each try made new connections |
| **One rebuild for five slots, in a storm** | Below. With one for eight, the machines were 45% idle while the last orphans waited |

Half of the absent peers are back within 16 s, so most orphans get a holder again sooner than a crowded rebuild ends, and for nothing. The limit lets that happen, and keeps the cores for maps, renewal and the peers that are starting.
It holds only while ten peers, and one in 50, have gone in 10 s. A night's orphans have holders that stay off, and there every slot should rebuild.

They went to the Fleet together, so their shares are not known.
