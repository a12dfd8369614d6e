# Eight harmless doubts hid a real one

**Found by** a model, as tester, by reading. A model, as fixer, showed it on a worker.

**How it showed.** A script that misses an optional file for each record had as many doubts with a missing tool as without.

**Cause.** The first eight lines were kept, and the first eight exits with an error.

**Fix.** Missing programs, system errors, failed starts, other exits and crashes each have their own room. After eight lines, four more are kept if they differ by more than digits. The leader also [prefers the longer output](two_faulty_pcs_agree_on_short_output.md) where doubts are alike.

**Test.** `DisturbancesTest.manyHarmlessDoubtsHideNoOtherSort`.

**Left.** [Many doubts of one sort can still hide one more of it](many_doubts_hide_one_of_their_sort.md).
