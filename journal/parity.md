# Parity: how wide, how much, and on top of how many copies

## The problem

The benchmark's storm has about half of 12 or 24 peers away at once, and a job needs every one of its
360 or 720 chunks. The disks may hold six copies' worth. We wanted the chance that *any* chunk is
unreadable to be near zero, and few bytes to rebuild, since rebuilding takes CPU and ports from a job
that has just lost half its peers.

## The model

[parity-odds.py](parity-odds.py) plays the first 40 s of 300 storms (span 20 s; early, mid and late
exodus in turn) against each layout, with no repair. Copies and parity go to the least loaded peers
of alternating floors. "4 + 12 per 8" is four copies and 12 parity objects for 8 chunks. "Rebuild
reads" is the mean number of blocks that a reader of the whole file would read to rebuild, for each
chunk of the file; "across floors" is the part of that which one floor can't supply.

| Peers | Chunks | Copies + parity | On disk | Storms with a stall | Mean stall, s | Rebuild reads | Across floors |
|---|---|---|---|---|---|---|---|
| 12 | 360 | 3 | 3.0 | 100.0% | 27.07 | - | - |
| 12 | 360 | 6 | 6.0 | 88.3% | 8.60 | - | - |
| 12 | 360 | 3 + 8 per 4 | 5.0 | 15.7% | 0.45 | 0.27 | 0.030 |
| 12 | 360 | 3 + 12 per 6 | 5.0 | 0.0% | 0.00 | 0.39 | 0.042 |
| 12 | 360 | 3 + 12 per 8 | 4.5 | 1.7% | 0.03 | 0.53 | 0.076 |
| 12 | 360 | 3 + 12 per 12 | 4.0 | 23.7% | 0.57 | 0.79 | 0.161 |
| 12 | 360 | 4 + 6 per 4 | 5.5 | 34.3% | 1.53 | 0.10 | 0.009 |
| 12 | 360 | 4 + 9 per 6 | 5.5 | 8.3% | 0.23 | 0.15 | 0.014 |
| 12 | 360 | 4 + 12 per 8 | 5.5 | 0.3% | 0.01 | 0.20 | 0.018 |
| 12 | 360 | 4 + 12 per 12 | 5.0 | 2.0% | 0.05 | 0.30 | 0.037 |
| 24 | 720 | 3 | 3.0 | 100.0% | 29.56 | - | - |
| 24 | 720 | 6 | 6.0 | 99.7% | 19.93 | - | - |
| 24 | 720 | 3 + 8 per 4 | 5.0 | 5.0% | 0.11 | 0.22 | 0.010 |
| 24 | 720 | 3 + 12 per 6 | 5.0 | 0.3% | 0.00 | 0.33 | 0.012 |
| 24 | 720 | 3 + 12 per 8 | 4.5 | 3.7% | 0.09 | 0.43 | 0.031 |
| 24 | 720 | 3 + 12 per 12 | 4.0 | 9.0% | 0.16 | 0.65 | 0.080 |
| 24 | 720 | 4 + 6 per 4 | 5.5 | 17.3% | 0.44 | 0.09 | 0.003 |
| 24 | 720 | 4 + 9 per 6 | 5.5 | 8.0% | 0.21 | 0.13 | 0.006 |
| 24 | 720 | 4 + 12 per 8 | 5.5 | 0.0% | 0.00 | 0.17 | 0.005 |
| 24 | 720 | 4 + 12 per 12 | 5.0 | 2.0% | 0.04 | 0.26 | 0.016 |
| 24 | 720 | 3 + 24 per 12 | 5.0 | 0.0% | 0.00 | 0.65 | 0.019 |
| 24 | 720 | 3 + 16 per 16 | 4.0 | 3.3% | 0.05 | 0.87 | 0.105 |
| 24 | 720 | 4 + 18 per 12 | 5.5 | 0.0% | 0.00 | 0.26 | 0.007 |
| 24 | 720 | 4 + 16 per 16 | 5.0 | 0.3% | 0.01 | 0.35 | 0.019 |
| 8 | 1 | 5 | 5.0 | 0.7% | 0.01 | - | - |
| 8 | 2 | 5 | 5.0 | 1.0% | 0.01 | - | - |
| 8 | 2 | 4 + 3 per 2 | 5.5 | 1.7% | 0.03 | 0.01 | 0.002 |
| 8 | 2 | 3 + 5 per 2 | 5.5 | 0.0% | 0.00 | 0.06 | 0.004 |
| 8 | 4 | 5 | 5.0 | 1.7% | 0.02 | - | - |
| 8 | 4 | 4 + 6 per 4 | 5.5 | 0.0% | 0.00 | 0.02 | 0.002 |
| 8 | 4 | 3 + 8 per 4 | 5.0 | 0.0% | 0.00 | 0.12 | 0.010 |
| 12 | 1 | 5 | 5.0 | 5.0% | 0.30 | - | - |
| 12 | 2 | 5 | 5.0 | 9.0% | 0.52 | - | - |
| 12 | 2 | 4 + 3 per 2 | 5.5 | 0.7% | 0.03 | 0.05 | 0.007 |
| 12 | 2 | 3 + 5 per 2 | 5.5 | 0.0% | 0.00 | 0.13 | 0.016 |
| 12 | 4 | 5 | 5.0 | 19.7% | 1.25 | - | - |
| 12 | 4 | 4 + 6 per 4 | 5.5 | 1.3% | 0.04 | 0.09 | 0.007 |
| 12 | 4 | 3 + 8 per 4 | 5.0 | 0.7% | 0.04 | 0.28 | 0.027 |
| 24 | 1 | 5 | 5.0 | 4.3% | 0.42 | - | - |
| 24 | 2 | 5 | 5.0 | 8.7% | 0.76 | - | - |
| 24 | 2 | 4 + 3 per 2 | 5.5 | 0.7% | 0.03 | 0.04 | 0.008 |
| 24 | 2 | 3 + 5 per 2 | 5.5 | 1.0% | 0.02 | 0.10 | 0.014 |
| 24 | 4 | 5 | 5.0 | 20.3% | 1.76 | - | - |
| 24 | 4 | 4 + 6 per 4 | 5.5 | 0.3% | 0.00 | 0.08 | 0.003 |
| 24 | 4 | 3 + 8 per 4 | 5.0 | 0.0% | 0.00 | 0.21 | 0.011 |
| 8 | 240 | 5 | 5.0 | 15.3% | 0.32 | - | - |
| 8 | 240 | 4 + 8 per 6 | 5.3 | 0.0% | 0.00 | 0.03 | 0.001 |
| 8 | 240 | 3 + 8 per 4 | 5.0 | 0.0% | 0.00 | 0.10 | 0.009 |
| 6 | 180 | 5 | 5.0 | 1.3% | 0.02 | - | - |
| 6 | 180 | 4 + 6 per 4 | 5.5 | 1.3% | 0.02 | 0.03 | 0.004 |
| 6 | 180 | 3 + 6 per 3 | 5.0 | 1.3% | 0.02 | 0.13 | 0.026 |

## What we chose

- **Copies alone don't work.** Six of them still stall 88% of storms on 12 peers.
- **A fourth copy halves the rebuilding.** 3 + 12 per 6 and 4 + 12 per 8 both nearly never stall, but
  the first reads 0.39 blocks for each chunk and the second 0.20. The fourth copy also puts two on each
  floor and gives maps more local work. It costs half a copy more, which leaves half a copy for rescues.
- **The number of parity objects matters more than their ratio.** At the same 5.5 on disk, 6 per 4
  stalls 34% of storms and 12 per 8 stalls 0.3%: with one on every peer, luck can't take them all.
- **Short files use the same rule.** Two chunks stall 9% of storms with five copies, and 0.7% with
  4 + 3. One chunk can only have copies; five leave a 5% chance of a wait before any rescue.
- **Up to six peers, five copies do as well as parity**, and cost no arithmetic.
- **From 64 peers on, 3 + 32 per 32**, because an office pays for disk. This came from an earlier,
  rough model of the office. [habits.md](habits.md) has the runs that followed.

## The product's own placement

We then let the real planner protect a file among fake peers, with chunks of 6.7 to 7 MB, and drew
1,000 random sets of absent peers for each figure (one placement each). The figure is the share of
draws with any chunk unreadable.

| Variant | 7 of 12 | 8 of 12 | 9 of 12 | 14 of 24 | 16 of 24 | 18 of 24 |
|---|---|---|---|---|---|---|
| Groups of 8, by size alone | 0.1% | 12.5% | 97.9% | 0.2% | 22.6% | 99.9% |
| Groups of 8 that share few holders (376e186) | 0% | 3.9% | 91.9% | 0.5% | 32.8% | 99.9% |
| The same, but 18 per 12 from 24 peers on (1261c7f) | 0% | 3.9% | 91.9% | 0% | 2.2% | 98.0% |

## Wrong guesses

- The model's 0 stalls in 300 made 12 per 8 look enough for 24 peers. A seeded test with 13 of 24 away
  then found an unreadable chunk within 20 draws. Wider groups fixed it. Their price is building time,
  since each parity object reads its whole group: 77 simulated seconds for 720 chunks, against 48.
- We expected groups whose chunks share few holders to be plainly better. They help on 12 peers and
  did worse on 24. With chunks of equal size, plain put order beat them on both (0% against 0.9% with
  8 of 12 away), because consecutive chunks are already spread evenly. Real chunks differ in size and
  sorting them loses that order, so the search stays.
- Fourth copies first went to whichever peer was idle, and shared one load count with parity. On 12
  real peers, disks then held from 249 to 329 MB. They now wait for the peer whose turn it is.

## Keeping under six copies

After nine storms on 12 peers, the disks once held more than six copies' worth. The limit was taken over
everything stored, and map output has only three copies. So while a job ran, its shuffle lent rescues
three times its own size, and the room vanished when the job ended. We found this by reading the code,
and did not see the overshoot again to confirm it. A covered rescue now has to fit in its own group's
5.8 as well, which no other object's coming or going can change. Third copies, last copies that parity
can't cover, and chunks that a job rebuilt may still use the rest.

## Data put while few are present

A group's width follows the peers that are known, present or away, so a put at noon was never too
narrow. Its parity was the trouble: with 5 of 24 peers present, all 18 objects went to those five, and
stayed. Now a peer keeps only its share of a group's parity, and the rest moves when others come
(`d0cbe61`). A test takes all five away a minute later and reads every chunk.

In the office model's `busy` office, with the history put at noon and the job at 18:00, 24, 40, 64 and 100 PCs
committed on time for each of ten seeds. Twelve did not: three seeds refused the put, with two PCs
present, and two of the other seven missed the night. In both, all three PCs that had the data were gone
by 17:10, minutes after the first others came. No placement can help there.

## On real processes

Twelve peers, 640 MB of random bytes in 161 chunks: `fsck` showed nothing unprotected 16 s after the
put, with 5.50 times the file on disk. Seven peers were then killed, 1.5 s apart. `cat` was
byte-identical, and rescues had moved 197 MB (5.81 on disk). Within about 8 s of their return, trimming
had brought that back to 5.50.

## In detail

### Groups and their parity

A put's four copies lie two on each floor, unless one floor's disks are crowded. With 30% of the PCs away, a floor then has 91%
of the chunks in reach. An output needs only one on each. A group of fewer than 24 chunks has one and a half parity objects for each chunk.
Chunks of very different sizes get less parity, or in a wide group three copies. Small files of one put share [objects](../docs/formats/objects.md) and groups. A put
of one chunk gets five copies, and job code six. A chunk whose copies are all on one floor gets one
on another. Groups are planned at commit. What was committed on six peers or fewer gets parity when
the seventh joins. When the cluster reaches a later row, its groups are widened, 64 at a time and not
while a job reads them. Until its new parity is built, such a chunk has only its four copies.

One peer on each floor reads a group, computes that floor's half of its parity, and sends each object
to its holder. So a put's parity costs two readings of it and its own size, nearly all within a floor.
A single parity object that is lost costs a reading of its group.

Any `width` of a group's objects give all the others. A reader that finds no holder present rebuilds
the chunk, from its own floor as far as it can. With 7 of 12 or 14 of 24 peers away, none of 1,000
random draws left a chunk of 360 or 720 unreadable; with 9 of 12 or 18 of 24, most did, and a job then
waits. [journal/parity.md](parity.md) has the method.

The code is a Cauchy code over GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1. Number a group's chunks
from 0 and its parity objects after them. Parity object `b` is the sum, over the chunks `c`, of the
chunk's stored bytes (padded with zeros) divided by `b XOR c`. It covers ciphertext and needs no key.

When part of a group is deleted, the rest is regrouped within 10 s and gets new parity. Until that
is built, those chunks have only their copies.
