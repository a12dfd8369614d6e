# Playing a company's night

**Problem.** A night of 10,000 PCs and 250 TB should play in ten minutes and 24 GB. Its first coarse day had not ended after two minutes, and loading took over four.
**The time is missed by far:** it needs about an hour. All runs are single ones, on a machine with two to eight busy threads for each core. Shares are of CPU samples.

## The days

| Try | Three days | Verdict |
|---|---|---|
| As it was, for 1,000 PCs | 80 s | Repair chose targets for dozens of chunks in each tick, and then found the link booked. A modelled chunk is 1.5 GB, and links were booked 100 ms ahead |
| Shared links are booked until the next tick, and ticks are rarer | 54 s | Kept. But at 10,000 PCs the first day still hadn't ended after 100 s, since each tick looks at every PC |
| **The store's days are played on a sample of 500 PCs** | 69 s, for 10,000 | Chosen |
| No target is chosen for parity that can't be built | A first day of 34 s, for 51 | Kept |

A night asks of the days only what kinds of PC hold a chunk. Everyone's absences are still played, without a store. The sample is evenly spaced in the order of the PCs' hours, or its shares of those present would be off by several points.
`MiniatureTest` holds it to the whole model. A kind with one PC in the sample gave twelve real ones 124 GB each, so rare kinds are merged.

## Loading

Records took 22 µs for each chunk, most of it in cache misses on holders. Copies now go straight into the rows, and the catalogue is restored from its own snapshot. Disks are filled in parallel.
11 million chunks went from over 240 s to 94. With the catalogue's new layout and nine earlier outputs, 16 million take 105 s.
Drawing each file's holders from a tenth of the PCs would have been simpler, and kinder to the leader, so it was not done.

## The job

| Finding | Its cost | Change |
|---|---|---|
| Each review looked through the splits of every idle peer | A quarter of the simulator, at first | A vain look earns a rest |
| The modelled leader is new, and warned everyone of 7,000 PCs that had left hours ago | 12% | They are logged as away |
| Each map unpacked all boundaries | 4% | Only for a worker |
| Each winning reduce counted all partitions | A fifth of the leader, at 1,000 PCs | A running count |
| Each map reported the size of 21,000 ranges | Not timed | One in 21 does |
| Where few disks had room, repair searched every peer for each chunk | Half of the simulator | Rationed: 5%. A first try counted only searches that found nobody, and left 40% |
| Full disks were searched for surplus in every tick | 42%, at 500 PCs | A rest |
| Flows were objects, homes sampled 24 runs for each fetch, and every run was surveyed each second | Not timed apart | Arrays, means, and a look only when a holder changes. Flows now take 2 to 14% |

The first 30 s of the job had cost over 5 s each. Later ones now cost 2 to 3.

**A wrong guess** was that the model was the cost. The product's leader has 60% of the samples for the company, and 74 to 80% for smaller offices, in a flat profile.
So threads were not tried: a second could save two fifths at best, with a barrier for each simulated millisecond. A job of 20 minutes plays in ten only if leader and model together need a third of a core.

## Is it the same model?

The product changed in the same days, so no pair of runs differs in the model alone. With 4,000 PCs, the calm job took 278 s before, and 267 after, with quicker tags. At a quarter of that it took 253 s and 244.
At 18:00 the roofline, which follows from where the copies lie, was 259 s and is 260. That job took 356 s and now takes 380; why was not traced.

## Open

- [A whole campus night](whole-company.md) takes 64 minutes to play, and 23.5 GB.
- On hardware ten times as fast, with all 10,000 PCs present, the run that makes a state had mapped everything in 166 s. The modelled leader was then fully busy with 50 reduces a second. With what is not known.
- On such hardware 500 PCs got one band, and gathered across the buildings for three minutes.
