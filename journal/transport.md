# One bulk connection for each pair of peers

## The problem

A job opens thousands of short transfers, and peers freeze with their sockets open. Handshakes are
dear on cold JVMs: an early trial put Netty with BoringSSL at 6 and 9 ms of CPU for the two
ends over the first 400, and a process's first connection at far more. A frozen peer must be noticed
in seconds, but a holder in a long sync, or a link at 100 kB/s, must not be taken for one.

## Options

| Option | For | Against |
|---|---|---|
| A pool of connections, one transfer on each at a time | TCP does the flow control | A handshake for each concurrent transfer, and again after each cancelled one. A time-out can't tell a slow sync from a frozen PC. |
| Streams multiplexed on one connection, with credit | One handshake a pair. Pings from the network thread prove life whatever the disk does. Cancelling costs one frame. | We write the framing and the windows. A pair gets one core's worth of TLS. |
| gRPC | Both of the above, ready made | In the same trial: 620 to 960 MB/s a core against 1,290 to 1,690, and 61 MB idle against 45 |

Only the second was built; the first lost on reasoning, not on measurement. Control has a connection
of its own, since a heartbeat behind a megabyte of data at 100 kB/s would be ten seconds late.

## Measured

One stream on loopback, each end a new JVM pinned to two cores of a shared, busy 32-core VM. One run of
each, so the figures are rough. MB/s, for transfers made one after the other:

| Netty's settings | First 64 MiB | Next 256 MiB | Next 2,000 MiB | Last 2,000 MiB |
|---|---|---|---|---|
| Defaults | 107 | 257 | 516 | 729 |
| No leak sampling or flight-recorder events (chosen) | 106 | 260 | 633 | 1,103 |
| The same, with the pooled allocator | 131 | 241 | 501 | 553 |

In the best cell the sender used 0.92 CPU-s a GB, and the receiver 0.75. Later runs of the chosen
setting, unpinned and at a load average above 20, gave 600 to 790 MB/s, so the differences between the
rows are no larger than the noise. A profile of the sender showed the socket write first, then TLS and
the copy into the frame, and almost nothing else. With a start-up cache, the first 64 MiB went at 245
to 306 MB/s.

## Changed on the way

- A control link was meant never to close because of silence. But after a partition, TCP's back-off
  can keep a healed link mute for up to two minutes. Receipts now close it after 20 s.
- Four seconds of patience is long in a job that should take seven. A reader that has another copy to
  try may ask for less; that fails its own stream, and leaves the connection alone.

## Cutting a local peer

Firewall rules and network namespaces need root. A relay in front of each peer would cut only incoming
connections, and tax every benchmark. So a local peer parks its network threads while a file exists.
This is why a stream's time-out is kept by the thread that waits, and not by the network thread: a
peer that is cut off must still give up on the others. Looking for the file five times a second costs
0.05% of a core.
