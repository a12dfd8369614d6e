# `--at-once` has one owner

## The problem

`Licences` was asked only when a task was to start. Three other decisions went on as if there were no cap: [adopting a returning PC's attempt](bugs/woken_pc_exceeds_at_once.md),
[ending a transfer that stands still](bugs/stuck_transfers_hold_every_licence.md), and [judging how much of the office a job wants](bugs/licensed_job_idles_the_office.md).
The simulator's random jobs had no options, so it saw none of that.

## What was built

`Licences` now answers all four. Seeds from 70,000,000 give jobs a cap, kept files, a priority or no backups, mostly in two sites, while PCs nap and fail for good.
Each job must keep winning tasks, end, or name the failed PCs that it awaits. Four times a second, no more of its tasks may compute than it has licences, but for those of a PC that has just woken.

## Options for a transfer that stands still

| Option | Verdict |
|---|---|
| Lend its licence to a rival | If the fetch then ends, the task starts before the leader hears of it, beyond the cap |
| An attempt that is storing needs no licence | True, but a new leader counts the licences that it hasn't seen by the attempts that it adopts, and would have to wait 30 s more often |
| Give it up after a minute, and offer its task to others first | The ill PC would get the next task, and cost a minute for each |
| The same, and avoid that PC for ten minutes | Chosen. It is still used if the job has no other |
