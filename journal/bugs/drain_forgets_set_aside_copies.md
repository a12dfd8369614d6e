# A drain forgot the copies that its PC had set aside

**Found by** a model, as tester of the fixes to the store.

**How it showed.** A PC's disk gave read errors for a while, and it had a chunk's last copy. `peer drain` said that it was safe to wipe after 2 s.

**Cause.** [Setting copies aside](../sound-copies.md) takes them out of the catalogue, and a drain looked only there for what a present PC holds.

**Fix.** A peer reports how many copies it has set aside. While it has any, it is treated as a lost PC is: a drain waits until every file has three copies, and a revocation needs `--force` while anything has none.

**Test.** `DeparturesTest.aPeerIsNeededWhileWhatItHasSetAsideMayBeTheLastCopy`

**Cost.** Such a drain also waits for files that the PC never held.

**On the way.** A PC that set aside some of its copies and was then switched off was still judged by the rest alone: [the next bug](drain_forgets_set_aside_on_restart.md).
