# A job's voided work stayed on the disks

**Found by** a model, as tester of jobs.

**How it showed.** Four PCs had room for a job with a quarter to spare. A quarantine voided three finished reduces, their copies stayed, and the job waited for room for good.

**Cause.** An object is garbage only once its lease is closed, and a job's leases closed only at its end. The same kept every losing backup, refused result and half-stored output. The leak was also a guard: a PC that slept just after its win reports it again, and could win on copies that had been deleted.

**Fix.** A job that has stored something in vain logs a renewal. That opens a new lease, and narrows the old ones to the attempts that are under way. One rule in `Leases` then says both that an object can't enter the catalogue and that it may be deleted, so neither can come before the other. `VoidWork` decides when: within a second if the disks are full, and otherwise after 5 s to two minutes, by the office's size. The attempts of a PC that left are spared for two minutes, unless room is short. This holds from feature level 2.

**Test.** `VoidWorkTest`. It has the invariant too: on disks with a third to spare, after quarantines and naps, a job advances or names its stall, and ends. All 20 seeds fail without the fix, and 120 passed with it. The sleeper's test fails if the objects are deleted but its word is still taken.

**Cost.** One record for each renewal, with 8 bytes for each attempt, during which the job starts no task. An attempt whose PC is away for over two minutes can't be taken up again.

**On the way.** Logging each dead attempt was the first idea, but a new leader doesn't know its predecessor's. Simply closing the old lease once its attempts had ended would hang, since those that wait for room keep it open.
