# A user over a quota could not read a large output

**Found by** a model, as tester of rights and quotas.

**How it showed.** `head`, `describe`, a count and `get --table` were refused for a table of 210 parts.

**Cause.** Its types are found by a job with an output, and every such job was refused.

**Fix.** That job is part of a read, so no quota judges it.

**Test.** `QuotasIT.aTableWhoseTypesTakeAJobCanBeReadOverAQuota`.

**Cost.** Its output can pass a quota until the client removes it.

**A wrong guess.** The test first spread 210 keys over 210 parts. Many were empty, so no job was needed. It now also asserts that the job ran.
