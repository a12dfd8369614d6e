# An impure map can slip past the sample (narrowed, still open)

**Found by** a model, reading the manual's stated limits.

**How it showed.** A mapper read a rate from a file outside the job for one line in 41. The rate changed, and the next incremental run committed the old one.

**Cause.** Only 16 splits were mapped again, however cheap the rest were.

**Why no fix is complete.** Take a run that leaves some split unmapped, and two mappers: one pure, and one that differs only on that split, and only tonight.
Both have the same code and shipped files as last night, and give the same results in every task that runs. So the system does the same for both, and for one of
them that is wrong. Only mapping every split tells them apart, and that is a full run.

| Other way | Why not |
|---|---|
| Record what a map reads, and compare that | The clock is read without a system call. Files and libraries differ between PCs, a server's answer can't be compared without asking again, and Windows has no confinement to build on |
| Deny maps the clock and outside files | Interpreters need both to start |
| Check the splits in turn | At 60 TB a round takes about ten years. Fresh draws do nearly as well |
| Check all whenever the office could do so in a few seconds | In a large office that is terabytes, and nothing is left of the feature |

**Narrowed.** The sample is now 32 MB however many splits that takes, up to 1,024. Splits beyond the usual number wait until one has been compared, and are left out if
they can't start within 30 s, so slow maps are sampled as before. A small input with a quick map is thus checked whole. [A check that compares nothing](unchecked_kept_runs_count_as_checked.md) no longer passes.

**Test.** `OrdinaryScriptsIT.aChangeOutsideThatTouchesOneSplitIsNotMissed` and `IncrementalTest.everySplitOfASmallInputIsChecked`. What is left is shown by
`IncrementalTest.aChangeInOneOfManySlowSplitsIsNoticed`, which is expected to fail.

**Cost.** An incremental job of many small splits may take up to 30 s and one map longer. Splits of 2 MB or more are drawn as before.
