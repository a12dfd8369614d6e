# A writer's job took an output from its owner

**Found by** a model, as tester of rights and quotas.

**How it showed.** Bob replaced Ann's `/risk` from private input. It became his, and her next nightly run was refused.

**Cause.** An owner always reads, so a replacement that she might not read went to its submitter.

**Fix.** Such a job is refused when it starts, unless its user owns a folder above or is an administrator.

**Test.** `RightsTest.aWritersJobIsRefusedIfItWouldTakeAnOutputFromItsOwner`

**Cost.** The writer must share his input, or choose another name.
