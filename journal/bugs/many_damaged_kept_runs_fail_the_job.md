# Many damaged kept runs failed the job

**Found by** a model, as tester of nightly use.

**How it showed.** With every copy of 40 kept runs damaged, the job failed after 50 failed attempts, though its input was sound.

**Cause.** A reduce stops at the first damaged copy, and each such attempt counted against its task.

**Fix.** Finding a damaged copy is progress, so the leader logs that failure as excused, up to six times for one task and object. That covers input and ordinary runs too. A run that this job sealed wrongly still counts. This holds from feature level 2.

**Test.** `SoundJobsIT.manyDamagedRunsAreAllMappedAgain`.

**Cost.** Damage is still found one attempt at a time: the tester's script took 52 attempts.
