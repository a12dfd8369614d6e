# Dealing chunks in groups

**This is a design. None of it is built,** since [a later profile](company-night.md#why-chunks-are-still-not-dealt-in-groups) showed that it would save only a quarter of the leader.

## The problem

A company's job has 11 million splits, and the leader handles each by itself. With [its time charged](honest-night.md), 0.5.0's leader was full from the submit on, and kept a tenth of the slots busy.
In two profiles of that night, choosing and ordering maps was 20 to 30% of the leader, mostly in finding each chunk's row and holders, and the store's looks at single objects about as much.
A map's 500 splits are strewn over all files, since each chunk has holders of its own. So no list of them can be shorter than one entry for each.

## The design

A **stripe** is 16 chunks of one put that share their three holders: about 90 MB on disk, and 350 MB of input, which is a small map.

| Part | What changes |
|---|---|
| A put | It asks for one placement for each stripe. A holder that fails in mid-stripe is replaced for the rest, and repair later makes the stripe whole |
| Parity | The 32 chunks of a group must not share holders, or three absences would take 16 of its blocks. So 512 chunks make 32 stripes and 16 groups: chunk *i* is in stripe *i* / 16 and in group *i* mod 16. A group's ids then have a stride, which `GroupFact` must say |
| Parity objects | The *n*-th of each of those 16 groups share a holder. A lost stripe is then rebuilt from 32 peers in long reads, where today its chunks need up to 512 |
| The catalogue | Nothing. A stripe is only a run of neighbouring rows with equal holders, so old data is stripes of one, and needs no migration |
| The job's index | One entry for each such run, found in the walk that it makes today. A run that comes apart is split |
| Repair and moves | They take a stripe's chunks to one target, and `Balance` draws by stripe. Otherwise stripes decay: a disk in a thousand is lost each day, but [evening out](even-disks.md) moves a quarter of a load's copies at once |

## What it costs

- **Only puts of 11 GB or more can fill 32 stripes.** A smaller one has shorter stripes: its chunks over 32. A company's day is 9,500 chunks, and the office's 2,300.
- A put's client sends 90 MB to the same three PCs, so it needs several stripes under way to use more than one disk's speed.
- When a stripe's holders are all away, 350 MB must be rebuilt and not 22. As many bytes are out of reach on average, in a sixteenth as many places.
- A query of under 1 GB finds its input on 9 PCs in place of 130.

## Why the placement half was not built alone

Shared holders with today's groups of neighbouring chunks would put 16 blocks of a group on the same three PCs, which is far less safe. So the stride in the log's format must come with it, and so must the repair of whole stripes.
It gains nothing until the index deals runs. With stripes of 16, the work that follows splits would fall to a sixteenth, by arithmetic; the work that follows maps, runs and heartbeats stays.
