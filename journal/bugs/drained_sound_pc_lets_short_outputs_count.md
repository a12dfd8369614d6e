# Draining the only sound PC let short outputs count

**Found by** a model, as tester of the fix before.

**How it showed.** One PC of five had the tool, and had done three tasks whole that the others did with no records. After `peer drain` the job committed 150 of 800 records.

**Cause.** [PCs that can't return](doubted_job_waits_for_revoked_pc.md) stopped being witnesses, whatever they had shown.

**Fix.** If a PC with fewer doubts has given another output for the same task, and no such PC is left, the job fails.

**Test.** `SecondOpinionsTest.theJobStopsIfThePcThatDidBetterIsGoneForGood`.

**Cost.** None. A new leader doesn't know what that PC showed, and believes the others.
