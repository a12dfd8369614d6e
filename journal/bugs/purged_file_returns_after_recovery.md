# A purged file comes back (open)

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** A lost history had renamed a file. After the recovery it was purged, with one holder off. That copy stayed, and the next `admin recover` brought it back.

**Cause.** The holder's tag is of the lost history, so its object is doubted and kept, though this catalogue purged it.

**Fix.** None yet: there was no time.

**Test.** `SalvageTest.aPurgeAfterARecoveryReachesAnAbsentHolder`, expected to fail.
