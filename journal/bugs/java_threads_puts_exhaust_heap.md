# Threads' puts exhausted their program's heap

**Found by** a model, as tester of the clients and connectors. Eight puts of 100 MB at once ran a 512 MB heap out.

**Cause.** Each put budgets a third of the heap for itself.

**Fix.** A program's puts are admitted by their sizes, so small ones run together and large ones in turn.

**Test.** `EmbeddedClientIT.manyThreadsPutsFitInTheHeapThatOneNeeds`.

**Cost.** A small put may wait behind a large one. Reads, and puts from pipes, still budget apart.
