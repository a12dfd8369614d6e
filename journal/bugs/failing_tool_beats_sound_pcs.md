# One PC's zeros beat the total on which the others agreed

**Found by** a model, as tester of the fix before.

**How it showed.** A mapper printed one total for each file. On one PC of six a tool failed, so the script never met its harmless doubts. That PC's zero counted for every task, where 0.4.0 lost its share. So it did when the tool ended with status 1, which raises no doubt.

**Cause.** Between as many records, fewer doubts won, whatever the other PCs had given.

**Fix.** If two PCs with more doubts agree on another output of as many records, an output needs a second PC. Otherwise the job fails (`DoubtedTask.outvoting`).

**Test.** `SecondOpinionsTest.onePcsFewerDoubtsDoNotBeatATotalOnWhichTwoAgree`, `norDoesItsSilenceWithoutASecondPc`.

**Cost.** A job can fail where several PCs lack a tool and give as many lines without it. That looks the same, and it used to commit the sound PC's output.

**Left.** Two PCs that fail alike are believed. So is one with no doubt, at [a task that it runs first](pipeline_hides_status_one.md) or second.
