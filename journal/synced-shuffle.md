# What the synced shuffle costs

## Problem

Beside Spark, the 8 GB job was 2.2 times as fast cold and 1.7 times warm, against targets of 3 and 2. The cold job's
maps spent 622 s in all storing their output, against 19 s when warm.

## What was found

The first guesses were handshakes and the compiler. But with a `sync` and a pause of 45 s after the put, the cold
job took 6.9 s in place of 11.1, and storing took 25 s (one run, `8bea3a8`). So it was the disk, still busy with
the 16 GB that the put and its parity had written.

On a machine with some other work, `vmstat` during two jobs showed 0.2 to 1.0 GB/s written and the processors
waiting for the disk 43 to 81% of the time in five seconds of eleven. Those jobs took 6.3 and 5.1 s. A job syncs three
copies of a 1.1 GB shuffle, and all twelve peers of this bed share one disk. Spark writes one copy and syncs none.
In an office each PC has a disk of its own, so this limit belongs to the bed more than to the design.

When the disk keeps up, a warm job is 3.1 s of maps and 1.4 s of reduces, at 11 to 12.5 CPU-seconds a GB. The
command adds 0.5 to 0.9 s around it, which is most of the gap to the warm target.

## Not tried

- Map output striped by reducer, with one of its three copies on the peer that will reduce it. That saves the
  fetch and its scratch copy, but multiplies the files to sync.
- Several map outputs appended to one file, and synced together.
- A client that stays running between commands.
