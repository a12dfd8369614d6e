# One model of a PC

## The problem

Release 0.3.0 took 2.1 times its calm time in the modelled exodus, and up to ten times in a real storm. No simulator had warned of it. There were four models of a PC.
The full-size night's never slept, fell silent or kept tags. The fault simulator's did, but its faults stop after 45 s, and whatever a job waited for then came back.
And each had its own guess at what `Fetch` and `Replicator` do. The guesses were kinder than the product: three targets written at once, where the product
goes along a chain; 3 s of patience, where it has up to 16; a PC without power that refused connections at once; no suspects and no complaints.

## The design

`lab.pc` has the disk, the tags, the ways of leaving, the transfers and the steps of an attempt. A `World` supplies the rest.

| | Bytes take | Tasks | Shares |
|---|---|---|---|
| Fault simulator | A random time | Numbered records | All |
| Full-size night | Their share of cores, disks and links | The risk job's costs | All |
| Coarse office | A formula | A formula | The disk and the store's orders. A hundred days can't afford heartbeats or tags |
| Stand-ins | No time | A pause | Those, tags, and the table of tasks. Their sockets and clocks are real |

The choices of transfers are in `core.transfer`: `ReadPlan`, `WritePlan`, `SumPlan`, `FetchTries` and `PeerChooser`. They answer questions and start nothing, so the product
drives them from blocking threads, and the model from callbacks. Putting real transfers on the deciding loop would have shared the drivers too, but clients have no such loop. That was not built.
`Lags` stays in `transfer`, since no model has a stream that is slow and alive. The night's shuffle is still a fluid.

| Product lines | Before | After |
|---|---|---|
| `lab`: `sim`, `night`, `office`, `crowd`, `pc` | 13,333 | 14,237 |
| `transfer`, `core.transfer` | 3,053 | 3,786 |

**A guess of 2,000 lines saved was wrong.** The four old folders lost 1,200, but the shared model does much that none of them did. The later counts include other changes of the same days.

Real transfers are no slower. Five alternating runs on six peers, with 400 MB and 300 small files, on a loaded machine: the client's median CPU time
for a put went from 8.1 s to 8.2, and for a get from 4.9 to 5.0. The coarse model's report for 200 busy PCs is the same to the byte.

## What it found

| | By itself |
|---|---|
| [An ill reader waited three times](bugs/ill_reader_waits_three_times.md) | A job with a floor that passes no data: over 800 s to about 550 |
| [A write forgot whom it had given up on](bugs/write_forgets_target_given_up_on.md) | The same job: 550 s to 270 |
| [Sleepers turned writers from their floor](bugs/sleepers_turn_writers_from_their_floor.md) | The early exodus's maps: 390 s to about 255 |
| A rerun whose PCs fell silent was ordered again, though the old output was back | 2 of 400 seeds of endless churn |

Two tests failed only because their chunks' sizes are drawn from a stream that the change had shifted. For one of them I first blamed the limit of four
acquisitions at once. Lifting it changed nothing: repair moves 3.9 MB/s in both models.

## Churn that never ends

Seeds from 5,000,000 run one job while PCs leave in every way, 30% of them being away at a time. The first try, with tasks of half a second, showed little:
most jobs were over before a sleeper was noticed. With tasks of 2 s:

| | Departures for each PC until the client is told, at most | Seeds over the limit of 2 |
|---|---|---|
| The rules of 0.3.0 | 3.5, in 24 seeds | 4 of 60, each with every range done |
| With tags before the commit, and early renewal | 0.96, in 60 seeds | None in 400, of which 11 ended early: two by the rerun above, nine by a fault of the model |

These seeds have hundreds of parts and repair is quick, so they miss what the night shows next.

## Nights

Single runs, with seed 1. A quarter is `--peers 1000 --data 15TB --trunk-gbit 5`.

| `--exodus early` over calm, in seconds | A quarter | Full size |
|---|---|---|
| 0.3.0, on the old model | | 956 over 456 |
| Its rules, on this model | 784 over 250 | |
| With tags before the commit, and early renewal | 288 over 253 | 755 over 461 |
| And writers that keep to their floor | | Every range reduced by about 485; not committed at 630, when it was stopped |

The late exodus then had every range reduced by 480 s, and had not committed at 690. In both, up to 40 reduces were always running again,
since some of the 145,000 chunks of output lose their last holder while others are being made anew. The job at 18:00 took 541 s on the old model, and 546 on this.

## Why 10,000 PCs stop

`--peers 10000 --data 40TB --disk 150GB --trunk-gbit 40 --chunks 10000` stops at 38% within five minutes, in 8 GB. The modelled leader pays 20 µs for a message
and 30 ns for a byte, and is 140 to 300% busy.

| In 15 s | MB |
|---|---|
| The feed, which tells every gatherer of every run | 400 to 1,500 |
| Reports, which name each attempt's splits at each beat | 90 to 220 |
| Orders to start | Up to 170 |

Once an answer takes over 30 s, its asker has given up and asked again from the same place. So no answer is ever used, no map learns where to store, and the backlog grows for ever.
With the feed's bytes made free, on slightly later code, the same job committed in 353 s, with the leader 57 to 108% busy. The price of a byte is an assumption, and high for bytes that are encoded once.
But the feed's peak would also take most of a 1 Gb/s port, and it grows with the input. So the feed has to leave the leader, and a report should name an attempt's splits once.

## What a night costs to play

At full size, on an overloaded machine: 565 s and 6.2 GB before, and 630 s now, with 2.2 GB live. A shorter queue of events, huge pages, the parallel collector and filling
one disk at a time all went in, but the load varied too much to tell what each gained.

Three coarse days take about 90 s, and loading the history as long. While the maps run, 64% of the samples are in the product's leader: the scheduler's passes 31%, and its ticks 14%.
The queue of events had 10% before it was changed, and the flows have 8%. By proportion, 250 TB would fit in 24 GB, and take over half an hour. Ten minutes need a cheaper leader.
