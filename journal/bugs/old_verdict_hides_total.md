# A large job went by the totals that 0.4.0 found (narrowed, still open)

**Found by** a model, as reviewer. A fixer showed it with the real 0.4.0: after an upgrade, a job on 10,002 files counted a control total in one of them, night after night.

**Cause.** A submit judged old files again only if they were 10,000 and 4 GB at most, and took under a minute.

**Fix.** Those limits are gone. A submit waits for a survey that has begun, says so, and keeps the result. That is the `describe` which an upgrade already called for, so an office that ran it pays nothing.

**Still open.** The job goes by the old verdict in these cases:

| Case | What was weighed |
|---|---|
| Its user may only read the files | He can't keep a verdict, so each night would read its input twice |
| No task of the survey starts in five seconds, or the survey fails | A job that is submitted by day must be left to wait for the night. Refusing it would stop scripts that 0.4.0 ran |
| A file has over 4 GB | No one task can be trusted to have room for it, and a split can't find a total |

The cure for all three is a survey that the coordinator runs before the job, with sums that join across splits. It was not built.

**Test.** `OutdatedVerdictsTest` has the plan of surveys, and `KeptStateIT` a real one. `TotalsTest.soIsOneOfSeveralChunks` is expected to fail. No test of the project has more old files than the limits allowed, since that takes the old release.

**Cost.** The first job on an old table that nobody has described reads it twice, once without locality, and its submit waits for that even with `--detach`. On 60 TB that would probably miss the night. It wasn't timed.
