# Reading by day, when three quarters of the PCs are in use

## The problem

On 1,000 peers, after 75% had left over a minute, 31 of 421 chunks of last night's output were out of reach, although repair had copied tens of GB.
A small job then waited for good on its code. And a new output had no parity for as long as other jobs ran.

With a share *f* away, a group of 32 chunks in four copies and 32 parity objects has 32(1 − *f* − *f*⁴) blocks to spare: 14 at a half, 2 at 70%, and −2 at 75%.
So no layout of five copies' worth survives that morning, and something must be copied as people arrive. Repair did that only once parity had failed.
By then a quarter of the group's chunks had no holder left to copy from. It also looked only at the objects of the peer that had left, and spent its room on whatever came first.

## Options

| Keep in reach by | Room, in copies | Traffic | Verdict |
|---|---|---|---|
| Always two copies present | 1.6 | 1.6 | Calculated. There is room for 1 |
| Rebuilding absent chunks as the spare blocks run out | 0.3 | 10 | Calculated. Too slow for a minute's exodus |
| Building the absent parity again | 0.6 | 2 to 3 | Calculated. A third of all reads are then rebuilds |
| **Copying last copies once the cover is thin, and rebuilding only when it is bare** | 0.85 | 0.85 | Measured below |

The real planner among 64 fake peers, of which 48 leave in 60 s; 20 mornings for each cell. The figures are mornings with part of the input, and part of the output, out of reach.

| Thin at; bare at (spare blocks of 32) | 200 chunks in, 20 out | 100 in, 100 out | Traffic for the latter, in copies |
|---|---|---|---|
| 16; 4 | 4, 0 | 1, 0 | 1.11 |
| **10; 4** | 1, 1 | 0, 0 | 1.33 |
| 10; 6 | 1, 1 | 1, 0 | 1.85 |
| 8; 4 | 0, 0 | 1, 2 | 1.65 |
| 5; 4 | 1, 1 | 0, 2 | 2.14 |

The differences are within chance. Starting late costs rebuilds, and starting early uses up the room. Results then got a larger reserve of room, and 60 more mornings with
100 chunks in and 20 out lost the output in none and part of the input in 2. So a miss remains possible, in perhaps one morning of 50, when the exodus takes one minute. On 24 peers, whose layout leaves half as much room,
the output was read in 20 of 20 mornings and all the input in 11.

## A slow morning outruns rebuilds too

The office model's `busy` office [lost part of its output on 5 mornings of 72](bugs/morning_outruns_rebuilds_of_output.md), though people take an hour to arrive there. Its test tries one morning, which failed once other changes had altered the draws.
We first suspected [the new rule for spreading copies](separation.md), but 0.6.0 missed on other seeds. These are 100 PCs, seeds 1 to 24 and three mornings each:

| A result's last copy is rescued | Mornings with a miss, of 72 | GB from 08:00 to noon | Copies: mean; worst |
|---|---|---|---|
| When a third of the width is spare (0.6.0) | 5 | 149 | 5.54; 5.77 |
| Always | 1 | 114 | 5.57; 5.76 |
| When two thirds are | 1 | 116 | 5.56; 5.75 |
| **The same, to the PC that has least of its group** | 0 | 108 | 5.54; 5.75 |

Starting early saves traffic, since a rebuild reads 30 chunks. "Always" gains nothing more, and would copy after a few ordinary absences. New puts still wait for a third: an early start uses up their room, as the first table shows.
In the miss that "always" left, two departures took nearly every chunk down to one copy or none. The PCs that stay were fuller than the mean, so the few emptier ones had been given the rescues.

The last row flatters, since we chose it on those seeds. On seeds 25 to 48, the misses fell from 5 of 72 to 2. Both were first mornings, before the store knows who stays; we haven't traced them. That stays a known issue.

## What is wanted by day

Seats move in the morning too, so a list in the leader's memory would be lost just when it is needed. Ids rise with time, so "the newest so many bytes" needs no record and no clock.
Reads do need one: they go into the record that logs the passing of time. The budget is in bytes for each PC, because the rescues fall on the PCs that stay.

**Habits.** In the model's `busy` office, the rescues took the morning's traffic from 1.8 to 8.8 TB. The catalogue now learns which PCs stay when most go, and parity and one copy prefer those.
That gave 4.3 TB over the same first two weeks. A wrong guess: the preference first ranked below spreading a group over switches, and with 84 switches that nearly always decided.

## Seats

The chance that a majority of the seats is among PCs that go at one instant, or that don't come back after a dark night. Calculated.

| Seats | 4 of 24 go | 8 of 24 | Each PC with a chance of 10% | Of 30% |
|---|---|---|---|---|
| 5 | 1.8% | 19% | 0.86% | 16% |
| 7 | 0.33% | 13% | 0.27% | 13% |
| **9** | 0 | 9.1% | 0.09% | 9.9% |
| 11 | 0 | 5.5% | 0.03% | 7.8% |

`SeatsBenchmark`, with the real seat code and 200 seeds for each cell. Half of those that go give notice. The figures are runs with a wait of over 3 s for a commit.

| Seats | 8 of 24 at once | In 2 s | One of two floors at once | In 2 s | 48 of 64 in 10 s; in 60 s | A storm on 24 saturated PCs |
|---|---|---|---|---|---|---|
| 7 | 6 | 0 | 69 | 0 | 0; 0 | 0 |
| **9** | 5 | 0 | 58 | 0 | 0; 0 | 2 (3.8 s at worst) |
| 11 | 5 | 0 | 34 | 0 | 0; 0 | 0 |

Seats move faster than people do, so only what takes many PCs in one instant matters. Nine, from 16 PCs on, survive any four. Each further pair gains a quarter, and costs two more
PCs the catalogue's memory and the keys. The place matters more than the number: seats on PCs that are away a tenth of the time are a hundred times safer than on those away 30%, and new seats already go to the PCs that have been
away least. On two floors, one always has the majority. Only a third place for a seat would survive the loss of either.

A wrong guess: the median of a storm's longest wait rose from 0.15 to 1.05 s with nine seats, and we blamed Raft's change of members. Prompting the followers at once changed nothing. The waits
last as long as the leader's patience with a sleeping keeper of the sealed copy, so we take that for the cause; twelve peers with seven seats have them too.

## On real peers

At d26f0b3, on a loaded machine, `bench/morning --gb 1.2 --chunk-size 4MB` met 3 mornings of 3. The output was read in 2.0 to 2.6 s, the new job took 2.4 to 2.6 s, and all 308 chunks
of the history were in reach. These had 24 local peers:

| What happened | Outcome |
|---|---|
| 7 crash as a job commits; or 30 s after, while another job runs | The output was read in 5 of 5 trials; in 3 of 3 |
| 4 of the 9 seats crash at once | A read took 1.3 s at most, in 3 trials |
| All go dark, and a random 16 return | A read took 3.2 s at most, in 5 trials. Each happened to bring back a majority |
| One floor of two crashes | **Nothing could be read** when it held 8 of the 9 seats, seconds after the cluster had formed. A read took 1.4 s when it held one |

## In detail

### When repair starts

Their last copies are rescued once their group has a third of its width or less to spare, or two thirds for a result, and absent chunks are rebuilt at an eighth. That adds about one
more copy of them, within the limit of six for the whole store, and it is trimmed when the PCs return. The catalogue also learns, over two working days,
which PCs stay when 60% are away. New parity and one copy go to those. A submit stores its code again if fewer than two holders are present.
[`sim`](../docs/office-model.md) says how much can be read at noon, and [the journal](mornings.md) has the odds.

### An earlier run

`bench/morning` runs a job on 64 local peers, has a random 48 leave over 60 s, reads the output and runs a new job. With `--gb 1.2 --chunk-size 4MB`, on six cores of a loaded machine:

| Morning | Output read | New job | Of the history's 308 chunks, out of reach | Copies on disk |
|---|---|---|---|---|
| 1, 2, 3 | 1.6, 1.5, 1.8 s | 4.3, 4.1, 4.9 s | 0, 0, 4 | 5.84 |
