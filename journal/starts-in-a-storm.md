# What starts cost in a storm

## The problem

A storm on the Fleet is limited by CPU. It starts 7.5 peers a second, and replaces over half of the workers. An installed peer's start cost 4.1 CPU seconds,
a third of it in the test of confinement. A desktop pays the same each time its owner leaves.

All figures are from the real package on one machine at a load of 60 to 160, with versions in turn. One run differs from the next by about 15%.

## A peer's start

CPU seconds until 2 s after the leader has welcomed it, with its children's. Each row adds to the one above.

| | Three runs | To the welcome, median | Resident MB | Of that, private |
|---|---|---|---|---|
| Before | 4.1, 3.8, 4.5 | 4.9 s | 88 | 66 |
| Confinement proved once for each boot; the system bus reached only when there is work | 2.6, 2.9, 3.1 | 3.1 s | 89 | 67 |
| A start-up cache of a peer's classes alone | 1.4, 1.7, 1.6 | 1.9 s | 102 | 51 |

The proof's two JVMs were 1.25 s of the first step. The bus was a twentieth of the profile, and its gain is lost in the noise. The first start after a boot costs 2.0 s.
With its first job, of 600 MB, a peer has spent 3.5 s with the cache and 5.2 without (medians of three).

**The cache makes a lone peer larger,** by 13 MB after its start, and by 3 MB at rest after a job (104 against 100, once). We had aimed for no growth. Its private memory falls by 16 and 25 MB;
the rest is clean pages of the file, which the system may drop and which peers on one machine share. The cache has 5,500 classes, and we found no large group that a working peer doesn't load.

| Cache | File, MB | Resident after a start | Verdict |
|---|---|---|---|
| The commands' | 102 | 150 | Too large, and 3 s a start with the proof |
| Trained on a start alone | 44 | 90 to 92 | It leaves out the classes for transfers and tasks, which a peer that returns in a storm needs at once |
| **Trained on a seatless peer that stores and runs tasks** | 52 | 102 | Chosen. A seat loads its own classes from the jar, as before |

The caretaker does without it, since it stays while the owner works.

**Why the proof is kept, and not put off.** Proving just before the first worker would put two JVMs ahead of the slowest tasks, and a peer would offer slots that it might have to withdraw.
A peer that runs for weeks never proved twice, so a restart with the same boot, code and rights is no weaker.

## A cold worker

| Change | By itself |
|---|---|
| A cache for workers and their starters, of 35 MB in place of 105 | The starter: 0.72 to 0.50 s. In a whole first job of 600 MB it doesn't show: 7.5, 6.5, 6.4 against 7.4, 6.4, 6.4 |
| The starter compiles ten times later | 0.50 to 0.29 s |
| A worker's quick compiler waits for 1,500 calls, not 200 | First job 6.0, 6.8, 5.7 against 6.3, 6.1, 5.4, which is within the noise. The compiler's thread took about 0.8 s in place of 1.2, and the second job 3.1 s in place of 3.0 |

So a cold worker still costs nearly 3 s more than a warm one. It compiles 2,000 methods quickly and 270 well, for about a second each way, and no package has a fifth of them.
The three caches take about a quarter more CPU to make than the one did.

## What did not help

| Tried | Result |
|---|---|
| The same 1,500 calls for peers | A start fell from 1.6 s to 1.2, and we landed it. But two clusters of 14 side by side then spent 166 s on a dozen jobs, against 154. Undone |
| No huge pages in workers; less inlining in the quick compiler | Within the noise |
| The starter in the interpreter alone | 0.41 s, where compiling later gave 0.30 with the same cache |
| A first heap of 32 MB for the peer | No faster, and 8 MB larger |

## Idle peers

An idle peer woke 33 times a second. Five of those measured the disk, and five were the scheduler of virtual threads, for three sleepers. It now wakes 25 times, and those two kinds cost 0.7 ms a second in place of 2.5 (one run each).
The rest is mostly heartbeats.

So **ten peers' timers can't be the 8,000 context switches a second** that an idle Fleet machine showed. Between two jobs another sample had 1,750. Scrubbing, at 8 MB/s for each peer, and parity after a load are the suspects. Neither was measured there.

## The warm job

A profile of seatless peers, in six small jobs on 20 peers, was flat: the network thread had 33%, transfers and tasks 26%, the loop 10%, the compiler 10% and parity 6%.
Encrypting and decrypting were under 3%, and so were writing and syncing the copies. Nothing was changed. Fewer, larger objects and messages are what would help. Renewal in a storm was not profiled.

**Not built: a loop that outranks the bulk threads.** `ThreadPriorityPolicy=1` lets Java lower a thread, but an ordinary account can't raise one again, and threads and workers inherit the value of whoever starts them.
And the loop's messages share the network thread with the bulk data, so it would still wait there.
