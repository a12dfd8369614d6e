# `job explain` gave under half of the time that absent PCs cost

**Found by** a model, as tester of the dashboard.

**How it showed.** Twelve maps of 12 s took 36.5 s on three of eight PCs, and 13.7 s on all. It said that 9.7 s were lost.

**Cause.** Each moment counted by the share of wanted slots that was missing, as if tasks could be divided. In the last waves they can't: one task that waits for a slot holds the job up by the whole wait.

**Fix.** A moment counts whole while all tasks left would have fitted on the absent slots. Time lost to other jobs had the same mistake, and now has the same formula. The explanation never gives more than the job's time less its longest map.

**Test.** `UnattendedTest.aWaitForASlotThatOnlyAbsenceCausedIsLostWhole`.

**Cost.** It is still an estimate, and is too high if an early task is the longest.

**Wrong turns.** The first test compared two runs in the simulator, and passed on the old code: its tasks take random times, which hides the last wave.
