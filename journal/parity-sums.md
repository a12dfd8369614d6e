# Computing parity where the terms lie

Making a parity object, or rebuilding a chunk, adds up a whole group: 32 objects read for one written. The link between floors can't carry that, and the PC that does it has one port.

Three designs were considered, and only the last was built.

| Design | Into the rebuilding PC | Why not |
|---|---|---|
| Fetch each term to scratch, then add | 32 objects | Also writes 700 MB to rebuild a 22 MB chunk |
| Stream this floor's terms, and one sum from each other floor | about 17 | Two ways to read a term, and all of a floor's multiplying on one PC |
| Every remote read is a sum | one for each holder asked | |

In the last, a holder that has five terms sends one stream, and the request that asks a holder for its terms is the same one that asks a floor for its share. Parity's framing is stripped by its holder, so it never reaches the wire.

Streaming has a cost. A term's checksum comes after its bytes have been added, and a half-added term can't be taken out. So a failure names the copy, travels up to whoever asked, and the whole sum starts again without it. A term that is longer than the sum is still read to its end: a new parity object has no checksum of its own that would show a rotten term.

A sum of 32 terms of 8 MB over 12 peers in one JVM, with TLS and the final sync, took 0.12 to 0.18 s and 0.54 to 0.73 CPU-seconds once warm, on a busy shared machine. That is how a chunk is rebuilt, and a parity object that was lost.

## New parity is not built that way

At first every parity object was a sum of its own, so a group with 32 of them was read 32 times. In the office model the first day read 830 to 970 TB to protect 22 TB, and a night's output had to be given narrow groups to be affordable. On 12 real peers, parity for 8 GB took 57 s after a 10 s put. That was not arithmetic: 35 GB of reads, at repair's half share of twelve ports, is 47 s.

| Design | Read and sent, over the data's size, at 32 for 32 | Built? |
|---|---|---|
| A sum for each object | 32, and up to 1 across floors | Until `b51ece1` |
| One peer reads the group and keeps all the parity; moves then spread it | 2, but each object is written twice and the disks overshoot | No |
| One peer reads the group and sends every object | 2, of which 0.5 crosses floors | No: the trunk is the scarce link |
| **One peer on each floor does so for that floor's half** | 3; only chunks with no copy present on the floor cross | `b51ece1` |

The builder streams: it holds one block for each object that it makes, and ends none of them until every term has passed its checksum. A target reports its own copy, so the leader takes nobody's word for another's disk. A target that fails is dropped and the rest go on.

With the same model and sizes, the first day fell to 138 to 191 TB, with repair's uplink budget added in the same commit. We expected about 80. The rest is the first night's rescues and rebuilds, and targets that leave during a build, each of which costs a reading of the group. A modelled chunk is large, so its build takes minutes and that happens far more often than it would. A night's parity fell from 8.5 to 5.4 TB although outputs went back to wide groups, which also take 4 copies' worth and not 5.5.

With 512,000 modelled chunks and claims that compress 4.2 times, the first day's parity took 45 TB for 14.3 TB of claims and a night's output, which is the 3 of the table.

**The arithmetic is no less than before, and now falls on one peer.** On the Fleet, where a peer has a fifth of a core, parity took minutes and sent far more than three times the data. The leader gave up on a builder after about a minute, as if only bytes took time, and we take it that the work was then ordered again. The deadline now allows for the arithmetic (`95971c0`). A test shows a slow builder being waited for; the Fleet was not measured again for it.

On 12 real peers and a loaded machine, 1.5 GB of claims was protected 4 s after its put, and read back the same with seven peers killed. Small clusters keep their fourth copy: [parity.md](parity.md) shows that it halves a storm's rebuilding, and it is now under a quarter of the traffic.

## The kernel

The Vector API is still incubating, and needs a flag on every JVM. Two scalar kernels, on 256 KiB blocks and one core:

| Kernel | First 100 MB, MB/s | Warm, MB/s |
|---|---|---|
| A 256-byte table for each coefficient | 800 | 920 |
| **Eight bytes a step, one integer multiply for each bit** | 670 | 1,160 |

No library was measured. The kernel is 25 lines, and is tested against long multiplication of polynomials.
