# A small job waited behind a large job's memory

**Found by** a model, as tester of upgrades.

**How it showed.** PCs had three slots and memory for two scripts. A two-line job of high priority had done nothing after 90 s, and named no stall.

**Cause.** The leader dealt and pre-empted by slots alone. It ousted attempts that held no memory, and the new task then queued for memory inside the PC, in order of arrival.

**Fix.** The leader deals a task only where it has a slot and memory, and `Preemption` ousts as many of one PC's attempts as that takes. On the PC, `TaskSlots` hands out both by priority. The workers' own gate is gone, so the simulator now runs this code too.

**Test.** `MemoryAllowancesTest.aSmallJobSoonGetsMemoryAndNoPcIsOverdrawn`, and `CrampedPcsIT.aSmallJobGetsMemoryAsWellAsASlot`.

**Cost.** Making room for a large task may throw away several small ones. Forecasts and `status` still count slots that the memory can't fill.

**On the way.** Attempts that are about to end are usually spared. With memory that would starve a large task behind a stream of short ones, so they are not spared where a slot is free.
