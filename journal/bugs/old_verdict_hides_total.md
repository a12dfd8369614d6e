# A large job went by the totals that 0.4.0 found 

**Found by** a model, as reviewer. A fixer showed it with the real 0.4.0: after an upgrade, a job on 10,002 files counted a control total in one of them, night after night.

**Cause.** A submit judged old files again only where that was cheap, and otherwise let the job go by the old verdict.

**Fix.** `OutdatedVerdicts` lets no job start on an old verdict. A first fix dropped the limits on files, bytes and time. A second closed these:

| Case | Now |
|---|---|
| The user may only read the files | They are surveyed with the job's options, and a total refuses the submit. Nothing is kept, since a reader must not set what others rely on |
| No PC is free, or the survey fails | The submit waits, or fails |
| A file has over 4 GB | Each split is judged, and reports its columns' sums. `SpanningTotals` joins them, and only a file that they cast doubt on is streamed through the client, which judges it as a put would. Queries gain this too |

**Passed over, on paper.**

| Option | Why not |
|---|---|
| The job's own maps refuse a figure that is too large | Without the other splits' sums it is a guess. A sparse or heavy-tailed column would fail a sound night |
| The coordinator joins the maps' sums at the commit | A million splits' sums in the log, and every map parses every column |
| The job waits `--after` the survey | It would take its input hours after its submit |

**That fix failed here.** A split reports only its largest and its last figure. So in a file of over 4 GB, a subtotal is missed if it is neither, has no label that a split knows, and has terms in an earlier split.
That takes a record larger than the sum, as in a ledger that stays near zero. Testing every row needs the earlier splits' sums first, which is a second reading of all files.
So 0.6.0 deleted `SpanningTotals`, and streams every such file through the client once (`SurveyJobTest`). That is one PC's speed, for files of over 4 GB that nobody has described since 0.4.0.

**Tests.** `OldVerdictsIT`; `SpanningTotalsTest` compares the splits with a put on seven kinds of amounts. With the real 0.4.0, two files of 4.05 GB were stored: after the upgrade the one with a control total was refused and the sound one was read, for a reader and for the owner.

**Cost.** The first job on an old table that nobody has described reads it twice, and a reader's does so every night until the owner runs `describe`. On 60 TB that would probably miss the night. It wasn't timed.
A submit by day with `--detach` waits for a free PC. A false alarm streams one file through the client.

**A verdict that changes under a running job** does no harm now. It can refuse a row but never changes one, and the submit has applied the new rules already.
