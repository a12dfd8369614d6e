# Reports that name the right cause

**Problem.** `job explain` gave a frozen PC's fault to the one that redid its task, and counted a beaten map as a tail. The dashboard was green just after jobs had failed for the quota.

| Question | Chosen | Passed over |
|---|---|---|
| Whose task was it? | The leader notes each lost attempt's PC and start. The last PC's row names it, and the wait counts as absence | A row for the PC that left. It has no finish to sort by |
| When did a phase end? | No later than the leader first saw it finished | Having PCs ignore stopped attempts, which would hide the slow PC from the last ones |
| How far is a stepwise query? | Stages done, over the hypotenuse of those and the plan's steps. It starts again from 0 | Counting its stages ahead, which depend on sizes that aren't known yet |
| Would the job fit now? | The sizes in its failure, against today's quota | A field in the log, which older failures lack |

A new leader knows nothing of attempts that were lost under the old one, and then names no PC.
