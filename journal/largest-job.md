# The largest job, on 1,000 peers

## The question

Under 0.6.0, `run risk --maps 200000 --reducers 4000` left 1,000 healthy peers with no working coordinator, and couldn't be cancelled. The chain's first links repeat on three PCs, and are mended.
Its later ones need 1,000 sessions on one leader: relisting, unsent bytes, and a successor that lists every run. One machine of 32 cores holds about 100 peers.

So, on the Fleet: does that job commit the right answer, with no live peer declared away, and through a killed leader? Does a cancel in its last maps take under 5 s? Is the calm job slower than 0.6.0's on the same machines?

## The answer

`6812072b`, and then 0.6.0 on the same machines, for 185 core-hours. Seconds are the client's. Every answer that was read was right, and no peer logged an error.

| Run | Seconds | Changes of leader | Live peers declared away |
|---|---|---|---|
| 200,000 maps and 4,000 reducers | 313.5 | **4** | **At least 3** |
| The same, with the leader killed after 100 s, and the leaders' stacks sampled | 290.7 | 1 | **7** |
| The same once more, not read back | Not noted | 0 | **11** |
| A cancel at 180,560 maps | 1.8 | Not noted | None in the next 20 s |

| Calm job | Cold | Second | Warm |
|---|---|---|---|
| This build | 39.3 | 22.1 | 20.3, 20.1, 18.0 |
| 0.6.0 | 46.8 | 24.6 | 22.5, 20.0, 19.4 |

The builds ran one after the other, each on fresh disks. The calm job is no slower.

**The job commits, and `status` answered whenever it was asked.** A live peer that is declared away no longer starts an avalanche: no map ran again, and repair copied 0.1 GB.

**What is left is `large_job_silences_new_seats`.** In the first two runs, each of the seven silent peers whose log was read had just been made a seat or a standby, or had just lost that. So loading a snapshot with 200,000 winners, or the warm-up after it, holds the heartbeats for over 7 s.
A successor's first action took 2 to 7 s, and three leaders in a row were then "silent for 2 s". Seats were replaced throughout. Ten peers share two cores here, so a real PC would be quicker.
Of 261 samples of leaders' loops, 21 were in `Dealer.pass`, 10 in `BandListing.tick` and 11 in applying records. No one place stood out. Some were of a peer that no longer led.

**A mistake.** The third run was meant to be cancelled, but its watcher read the wrong line of `job status`. The cancel was timed on a cluster that had been loaded again.
