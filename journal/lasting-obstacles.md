# Every wait of a job ends, or is named

## The problem

Models testing 0.4.0 found five jobs that never ended, and three that failed though a PC could have run them. The simulator's seeds had seen none of them. They mend every fault before they wait for their jobs, so whatever a job waits for comes back.

## The rule

A setback spends a finite budget, or waits for a named thing that one watcher resolves. A departure spends nothing.

| Setback | Before | Now |
|---|---|---|
| A reduce gives up on its input | Tripled the wait for a busy PC | Only failures that count do so, and to two minutes at most |
| A task's last try | Went back to a PC that had failed it | Waits two minutes for an untried PC, and names it |
| Damage to an attempt's own object | Excused six times for each id, and the ids were always new | Counts as an accident |
| A base that only a rerun needs | Not watched | Watched with the open ranges' |
| A base that nobody can fetch | Tried for ever | Given up after a minute of vain tries on three PCs, or ten minutes on any |
| A base whose holders sleep | Ignored `--holder-wait` | Waits that long, and names them |
| A band's floor is full of another job | Waited for it | A range crosses once it has waited as long as crossing takes |
| Only the spared leader can run a task | The job failed | That job may use the leader |

## Options

- **Trial copies of the base.** `StalledFetchDetector` has other PCs copy a disputed run. By its constants a trial takes up to 150 s, and it says nothing of a run that is rebuilt from parity on ill PCs. The reduces' own tries are that trial already, so `BaseReach` counts them. A false alarm costs a full run and never an answer. To keep it rare, the tries must span twice the base's grace, which is four minutes for the largest jobs, and come from two floors where there are two.
- **A last try that waits without end.** It would save a job whose one able PC is busy for an hour. But a broken job would then not fail for that hour. The failed job keeps its work, so `job retry` covers the first case.
- **Handing over the lead** when only the leader can run a task. One user's job could then move the office's leader.
- **No longer sparing the leader** once any job has needed it. The nightly job would get it too, so the exception is for one job, and ends when another PC succeeds.

## The test

`LastingObstaclesTest` leaves its faults in place: PCs stay off, and a higher priority's tasks never end. Its seeded nights must commit, or name the absent holders of their input, with no failed attempt.

Its first version was weak. The job that was meant to fill some PCs got backups on the others, where it failed or could finish. The other PCs now can't host that job at all.

With the fixes taken out, every scripted story failed, but none of 15 seeded nights did. Half of the nights are now full runs, and the base's holders are the first to go. Then 4 of 40 fail without the fixes.

## Left open

A job whose only able PC has yet to run one of its tasks still fails, on the other PCs' refusals. The leader can't tell it from a job that no PC can run. [One that has run some is awaited](bugs/able_pcs_absence_fails_job.md).
