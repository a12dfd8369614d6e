# A job with a harmless doubt waited for a busy PC

**Found by** a model, as tester of a change. Its maps ran again and again on the idle PCs of a small office.

**Cause.** [The fix for a missing tool](tool_missing_on_one_pc_commits_short.md) wanted the same doubt from up to ten PCs, and one of them never had a slot free.

**Fix.** A PC that has run none of the tasks is no longer awaited once no new PC has doubted for 30 s. One that has run a task with no doubt still is.

**Test.** `DoubtedOutputsTest.aPcThatIsBusyWithAnotherJobIsNotAwaitedForEver`.

**Cost.** If the only PC that has a tool is busy for longer, and the script hides that tool's status, the output is short, as it was in 0.4.0.
