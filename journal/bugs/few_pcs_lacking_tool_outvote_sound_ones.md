# PCs that lacked a tool outvoted those that had it

**Found by** a model, as tester of the core.

**How it showed.** Four PCs of eight lacked a tool that only some files needed. The job committed without 70 to 100 of 480 records. 0.4.0 lost 220.

**Cause.** A PC was a witness once it had run any task with no doubt, also one that never called the tool, and three witnesses were enough.

**Fix.** Ten witnesses are needed for doubts that are new to the job. A PC that has really done better at a task than another must be among them, if there is one.

**Test.** `DoubtedOutputsTest.pcsThatNeverNeededAToolDoNotOutvoteThoseThatHaveIt`.

**Cost.** A task whose doubt comes from its input runs ten times instead of three, the first time that doubt is met. The risk job has no doubts.

**Wrong turns.** Considered and not built: striking off the PCs that are shown to lack something, which learns of 2,000 such PCs one at a time; and never again believing a doubt that was once cured, which hangs, since doubts from exit statuses all read alike.

**Left.** A new leader forgets which PCs did better, and asks ten again. If the first ten to answer all lack the tool, they are believed.
