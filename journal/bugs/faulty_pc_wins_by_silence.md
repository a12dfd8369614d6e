# A harmless doubt handed every task to a PC that failed in silence

**Found by** a model, as tester of the fix before.

**How it showed.** Sound PCs noted "Bad address in claim N", which is also a text of the system. On one PC a tool ended with status 1. All 800 records were missing, where 0.4.0 lost that PC's share.

**Cause.** A doubted task went from PC to PC, and the first output with no doubt counted, however short. [Doubting the system's texts](crash_in_pipeline_on_one_pc_commits_short.md) made that common.

**Fix.** An output with no doubt that has fewer records than a doubted one needs a second PC. If the same PC gives it again, the job fails.

**Test.** `DoubtedOutputsTest.aHarmlessDoubtDoesNotHandEveryTaskToAPcThatFailsInSilence`, `SecondOpinionsTest.aShorterOutputWithNoDoubtNeedsASecondPc`.

**Cost.** A job fails if only one PC has a tool that removes records.

**Wrong turns.** Failing at the first shorter output would end half of all random samples that meet a PC with a nearly full disk.

**Left.** That PC's own share is [still lost](pipeline_hides_status_one.md), so the tester's script still fails, with 200 missing. Two PCs that fail alike in silence are believed, and so is one whose output has as many lines.
