# A late sync mixed two versions of a day

**Found by** a model, as tester of clients' records.

**How it showed.** One PC slept during a sync while a colleague stored the corrected day. Both exited 0, and a claim counted twice.

**Cause.** The commit checked only the files that it left unchanged.

**Fix.** It carries a digest of each day's stored files, and is refused if that differs. See [A day is one export](../whole-days.md).

**Test.** `WholeDaysIT.aSyncThatIsOvertakenDoesNotMixItsDayWithTheOther`.

**Cost.** The overtaken sync exits 1.
