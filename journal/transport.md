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

## In detail

### Writes on a peer's disk

A write is verified as it arrives, synced, renamed into `objects/`, and acknowledged after that folder is synced. Writers that finish together share the folder's sync. A task's output is hard-linked from its scratch folder instead of copied. A good copy is never overwritten.

- **Room.** A write is refused if it would pass the allowance. It stops, leaving nothing, if free space falls to the owner's reserve. Fetches into scratch stop there too.
- **Files in use.** A rename or delete that the system refuses is tried again for 2.5 s.
- **Deletes** take effect at once, in order with inventories and later writes, and cancel a repair of the same object that is under way. The file is unlinked in the background.
- **Repair** runs at most four orders at once on a peer, each at the rate that it was given.
- **Scrubbing** reads every copy, in random order, at 8 MB/s. It then rests for 20 times as long, and at least 30 s: 15 GB is read twice a day. `fsck` has holders read their copies at once.

A copy that fails a check is taken out of the inventory and reported to the coordinator, which repairs it.

### Transfer protocol

Each request has a [bulk stream](../net/src/main/java/org/deskfarm/net/BulkStream.java) of its own. The messages are in [transfer.proto](../format/src/main/protobuf/transfer.proto).

| Request | What follows | Answer |
|---|---|---|
| `WriteObject` | the object | the copies that were synced, and where the chain broke |
| `ReadObjects` | | each range of sections, after its length |
| `SumTerms` | | a parity sum, in blocks of 256 KiB, each with its 1 KiB XOR fold |
| `CheckObjects` | | the copies that were damaged |

**Writing.** The writer sends each byte once, and each holder passes it on as it arrives. Holders before a break keep their copies, and the writer asks the coordinator for others to complete the set. If there are none, the refusal names each peer that failed and why.

**Reading.** A reader uses its own copy if it has one. For the rest it picks few holders that cover them, on its own floor where it can, and asks each for up to 20,000 pieces at once. It reads from eight holders on its own floor at a time, and four on others. It verifies every piece. On damage it has the holder check its copy, and goes to another. When no holder is left it asks the coordinator again, and rebuilds from parity if it can. It returns what it got, and names what it didn't.

**Rebuilding.** Each holder multiplies and adds the terms that it holds. One peer on each other floor adds up that floor's sums, so one object's worth of bytes crosses from it. If a term fails, the sum starts again without that copy. A peer keeps what it rebuilt. New parity is [built differently](../docs/store.md#parity-and-extra-copies), and delivered with `WriteObject`.

| A peer that... | costs |
|---|---|
| has gone, or has another peer's address | one refused connection |
| is silent, when another will do | 1.25 s, and longer after false alarms |
| is silent otherwise | 4 s |
| answers pings but [is hung or slow](../docs/store.md#one-ill-pc), when another will do | 0.75 s, or 0.2 s for each MB that it has moved |
| is hung otherwise | up to 5 minutes |

A process avoids a peer that failed for the next 5 s, unless there is no other. [A large office](seat-rules.md#in-a-large-office) waits longer.
A holder that waits for the next in a chain sends its writer an empty message every 0.1 s, which excuses it.

### The two kinds of connection

| | `deskfarm-control/1` | `deskfarm-bulk/1` |
|---|---|---|
| Carries | Messages, which may be lost | Up to 1,024 two-way streams of bytes |
| Frame | A 4-byte length, and a `Message` | A kind (1 byte), a stream and a count (4 each), and for data a body |
| Limit | 256 MB a message | 2 MiB unread in each direction of a stream |
| A slow reader | Past 64 MB unsent, messages are dropped. None counts as more than 16 MB. | Only that stream's writer waits |
| A silent peer | Closed after 20 to 25 s without a receipt | Streams fail after 4 s with nothing heard, or sooner if the caller asks. [A large office](seat-rules.md#in-a-large-office) waits longer |
| A busy loop | A seat sends an empty frame every 150 ms in place of its late beats | |
| Idle | Closed after 10 minutes | Closed after 5 to 10 minutes |

While a stream is open, both ends ping twice a second from their network threads, so a slow disk or a
slow link isn't taken for silence. A stream that a live peer doesn't move for five minutes fails.
Time-outs count ticks, not time, so a PC that wakes from sleep blames nobody. A malformed or oversized
frame closes its connection and nothing else.
