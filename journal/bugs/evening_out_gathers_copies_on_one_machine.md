# Evening out moved every copy of a chunk to one machine

**Found by** a model, as tester of the core. Shown on real processes. 0.5.0 has it too.

**How it showed.** A server joined seven desktops as four peers with large, empty disks. All copies of 51 of 120 chunks moved there, with much of their parity. Without the server, 34 were gone. Four new PCs on one switch gathered copies likewise.

**Cause.** Placing only ranks peers by machine and switch. A move admitted none but the empty disks, so the rank decided nothing, and the old copy was given up after a check of floors and sites alone. A full disk gave up its copy with no such check either. Nothing looked for copies that were already together.

**Fix.** [One rule](../separation.md), `Separation`, which moves, trims, evictions, the sweep and `fsck` all ask.

**Test.** `SpreadTest`: all six cases failed without it.

**Cost.** Disks are less even where a machine or a switch has much of the room. After an upgrade, gathered chunks are copied once or twice more, and `fsck` counts them as unprotected until then.
