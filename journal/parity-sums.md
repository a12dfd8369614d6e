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

A sum of 32 terms of 8 MB over 12 peers in one JVM, with TLS and the final sync, took 0.12 to 0.18 s and 0.54 to 0.73 CPU-seconds once warm, on a busy shared machine. Each parity object is a sum of its own, so a group with 32 of them reads its data 32 times. Computing several in one pass is the next thing to try if parity lags.

## The kernel

The Vector API is still incubating, and needs a flag on every JVM. Two scalar kernels, on 256 KiB blocks and one core:

| Kernel | First 100 MB, MB/s | Warm, MB/s |
|---|---|---|
| A 256-byte table for each coefficient | 800 | 920 |
| **Eight bytes a step, one integer multiply for each bit** | 670 | 1,160 |

No library was measured. The kernel is 25 lines, and is tested against long multiplication of polynomials.
