# An erasure after a recovery rewrote a spared snapshot

**Found by** a model, as tester of the fixes to erasure and recovery.

**How it showed.** A recovery from a catalogue older than a `--keep-in` brought the later table back under `/recovered`. An erasure from the stale table then rewrote the snapshot, which also voided the hold for good.

**Cause.** The hold was only in the recovered head, and only the head of the table in the snapshot's place was asked.

**Fix.** A recovery notes each head's holds with their snapshots. See [the design](../erasing-what-was-named.md).

**Test.** `RecoveredTablesTest.aHoldComesBackWithTheHeadThatNotedIt`.

**Cost.** A hold that was released, with nothing erased there since, may have to be released again.
