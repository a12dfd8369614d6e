# From 24 peers to 1,000

Nothing larger than 24 real peers had run. Each bottleneck below was found by a profile or a log, first with 200
peers on one 32-core machine that others were also loading, and then on two-core virtual machines with ten peers each.
[The Fleet](../docs/fleet.md) has the current figures.

## Every PC connected to every other

At 200 peers, 8 GB took 57 s cold and 34 s the second time. In that second job the peers used 780 CPU-s and the
tasks 143. There were 60,000 connections, and the network threads had most of the time, much of it in handshakes.
Each of 200 gatherers read a piece of each map from wherever that map's output happened to lie.

| Option | Verdict |
|---|---|
| Outputs anywhere on the mapper's floor | A million connections at 1,000 peers |
| Copies pushed to the readers | The same pairs connect, from the other end. Not built for this |
| **Depots:** 32 peers on each floor take the copies, and each makes way after 500 MB | Connections grow with the shuffle's size, and not with the square of the peers |
| **Fewer ranges:** none whose piece of a map stands for under 64 kB of input | 347 ranges in place of 595 at 200 peers, and about 400 in place of 2,000 at 1,000 |

The last two went in together (`9a0202e`), so their shares are not known.

**A wrong guess:** that this would be enough. The count of connections stayed near 55,000, and the job still took 48
to 123 s, with up to nine changes of leader. The rest were control connections: a peer that heard nothing from a slow
leader dropped its session and asked strangers, and their handshakes slowed the leader more. Once peers in a crowd
kept their sessions and asked only seats (`3209f56`), and each pair of cores was given to 13 peers, the warm job
took 20 and 23 s. The machine's other load differed between these runs.

**Still open:** on the virtual machines a map waits 16 s for its depots, and connections still number thousands on each
machine. More depots, and more patience with a slow one, are the next things to try.

## A sort that read the clock

The leader halted twice in ten seconds with "Comparison method violates its general contract". Two comparators asked
whether a peer was quiet *now*, and with 200 to sort, the answer changed halfway. Java's sort doesn't check lists
of under 32, and the simulator's clock stands still during an action, so neither could show it.

## A busy floor passed for a full trunk

With 100 peers on ten machines, the leader measured the 5 Gb/s link at 80, 198 and 148 Mb/s, and kept three jobs on
one floor. A job starts on one floor, so all the first outputs lie there. The other floor's readers then wait only for
far reads, which was the test for a full link, although it was the senders that were busy. Now no floor's readers may
be waiting for their own floor, and a tenth of the peers must be reading. The 1,000-peer runs had no such measure, but a
calm one at 300 did, so the test is still too easily met.

## Live peers counted as gone

The same ten machines had 90 departures for silence by the middle of a second calm job. A peer with a fifth of a core
can pause for 2 s. Each alarm aborted its transfers and moved its ranges. From 100 peers on, a peer may now be silent
four times as long. Calm jobs at 1,000 peers still lose about 40 attempts this way. The price is
that a sleeper holds its tasks up for 2.25 s in place of 0.75. A patience learned from recent lateness was considered
and not built: among thousands of PCs, one is always late.

## The leader as the shuffle's directory

400 gatherers must each learn where 9,000 outputs are.

| Design | What happened |
|---|---|
| Each gatherer's question is answered afresh | At 200 peers, encoding the answers was a quarter of the leader's time |
| Editions, 2 s apart at 1,000 peers, located once and shared | The first 1,000-peer job was half done after 52 s, lost its leader at 93 s, and was cancelled after 6 minutes |
| Editions that are also encoded once; gatherers that remember them; no repeated requests to a leader that is only slow | 278 s, with five changes of leader |
| The same, and seats that wait longer for a slow leader | The runs in the manual |

The second design's profile had 27% of the leader in `Locate` and 25% in encoding. A gatherer kept only the latest
edition's locations, so whenever a fetch outlasted an edition it asked for the rest again, by itself. Once answers
were late, every caller repeated its requests each time that it heard from the leader, and after 2.5 s anyway.

In the third, the leader was still deposed at 75 s, and its successors about every 25 s. Each had the same load, and a
thousand handshakes on top. So in a crowd a seat now waits eight times the longest recent gap between beats, and 16 s
for the successor of a silent leader. A leader that crashes closes its connections, and is replaced as fast as before.

## Parity under the quick compiler

Protecting 200 GB took over six minutes. In a profile of six peers, calls for `VarHandle` access had four times the
samples of the arithmetic. A plain benchmark of the kernel showed nothing wrong: 1,032 MB/s. It slowed to 338 MB/s
only if it had first been compiled while adding with a coefficient of 1. Copying words in blocks gives 972 MB/s in
either order. Parity for 60 GB on 300 peers then took 91 s; 200 GB has not been loaded again.
