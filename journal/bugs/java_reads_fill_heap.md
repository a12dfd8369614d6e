# Many slow reads filled the Java client's heap

**Found by** a model, as fixer, by reading.

**How it showed.** Forty reads into stalled streams ended a program with 384 MB.

**Cause.** Each transfer had a budget of its own for what it holds in flight.

**Fix.** A program's transfers share one. Each may always have one chunk besides, so a stalled one stops no other. Taking turns would have deadlocked two pipes that one writer feeds.

**Test.** `EmbeddedClientIT.manyThreadsSlowReadsFitInTheHeapToo`.

**Cost.** While stalled transfers hold the budget, the others move a chunk at a time.
