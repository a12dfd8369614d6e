# An impure map can slip past the sample (narrowed, still open)

**Found by** a model, reading the manual's stated limits.

**How it showed.** A mapper read a rate from a file outside the job for one line in 41. The rate changed, and the next incremental run committed the old one.

**Cause.** Only 16 splits were mapped again, however cheap the rest were.

**Why no fix is complete.** Take a run that leaves some split unmapped, and two mappers: one pure, and one that differs only on that split, and only tonight.
Both have the same code and shipped files as last night, and give the same results in every task that runs. So the system does the same for both, and for one of
them that is wrong. Only mapping every split tells them apart, and that is a full run, which the feature promises not to make. Watching the first night's maps doesn't help:
`if today() - claim.date > 30` reads the clock, as every interpreter does.

| Other way | Why not |
|---|---|
| Record what every map opens on the first night | Every open of every night would stop for a tracer. It would find a table that is opened only for rare records, and never the clock |
| Make every map hermetic | `awk`'s `getline` takes a denied file for an empty one, so the first run itself would differ from a full one |
| Deny maps the clock, or shift it | It is read without a system call, interpreters need it, and a time namespace doesn't move the date |
| Refuse Java jobs whose bytecode reads the clock | The reducer and any logging library may, and promise nothing |
| Check the splits in turn | At 60 TB a round takes about ten years. Fresh draws do nearly as well |
| Check all whenever the office could do so in a few seconds | In a large office that is terabytes, and nothing is left of the feature |

**Narrowed.** The sample is now 32 MB however many splits that takes, up to 1,024. Splits beyond the usual number wait until one has been compared, and are left out if
they can't start within 30 s, so slow maps are sampled as before. A small input with a quick map is thus checked whole. [A check that compares nothing](unchecked_kept_runs_count_as_checked.md) no longer passes.

**Narrowed again.** The argument says nothing of the usual case, a map that loads its table as it starts. Any split shows that, whichever rows have changed. So each check is repeated under a second
Landlock layer that allows only the task's files and installed software, and no TCP. If it then fails, differs or [takes far longer](hermetic_check_hangs_pool.md), nothing is reused. The check's records are never output, so a
wrong guess about what is software costs only time.

**Narrowed a third time.** A model, as tester, showed a table that came from a server on a Unix socket. Linux 7.1's Landlock can deny those and still let a script reach its own, as `multiprocessing` must. The check now uses that.

**Narrowed a fourth time.** `awk` takes a denied table for an empty one, so a map passed the check whenever the table touched no sampled row. [The tracer](../diverting-shared-memory.md)
now sees the denial itself (`DeniedReads`). On a confined cluster, with and without namespaces, such a map reused all its input under 0.3.0, and now reuses none.
Pure maps in Bash, Perl, R, and Python with a pool or with pandas, pyarrow, polars and DuckDB, still reuse all. Hidden files and the system's state are left out,
since libraries look there unasked: sssd's cache of accounts would otherwise end all reuse on such PCs. That was reasoned, not seen.

**A shifted clock was tried, and doesn't close it.** Four Python maps ran over old, closed claims under libfaketime. "Yes" means that the lines differed.

| The map prints | +1 day | +400 days | -20 years |
|---|---|---|---|
| A claim's age in days | Yes | Yes | Yes |
| Its age in years | No | Yes | Yes |
| Whether it is over 30 days old | No | No | Yes |
| Its age, if it is still open | No | No | No |

The sample already finds the first two on the night that their lines change. Only a shift far back gains the third, and nothing finds the fourth in a split with no open claim.
It would also take a preloaded library on every PC, or a tracer that hides the vDSO and stops at every reading of the clock. So it was not built.

**Left,** where the sampled maps do nothing that a pure one doesn't: the clock; a table under `/etc`, `/opt` or `/usr`; a table that they don't open, or a server that they can do without; Windows, and Linux before 6.2 (6.7 for TCP, 7.1 for Unix sockets).

**Test.** `OrdinaryScriptsIT.aMapThatNeedsAnOutsideTableReusesNothing`, `IncrementalTest.aMapThatNeedsSomethingOutsideReusesNothingThoughItsSampleIsAlike`, the hermetic tests of `ScriptFoldersTest` and `IsolationTest`,
`OrdinaryScriptsIT.aChangeOutsideThatTouchesOneSplitIsNotMissed` and `IncrementalTest.everySplitOfASmallInputIsChecked`. What is left is shown by
`IncrementalTest.aChangeInOneOfManySlowSplitsIsNoticed`, which is expected to fail.

**Cost.** An incremental job of many small splits may take up to 30 s and one map longer. Splits of 2 MB or more are drawn as before. A script's checks take twice as long. A pure map is run in full every night if its software lies in an unusual place that is not on `PATH`,
if it talks to itself over TCP, if it needs a service of the PC's on a Unix socket, or if it reads back what it wrote outside `$TMPDIR`. The report says what was denied.
