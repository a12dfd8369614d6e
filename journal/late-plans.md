# A query that waits is planned by a task

**Problem.** `sql --after --detach` blocked until the earlier job had committed, so a night's chain needed a PC that stayed on.
A plan needs its tables' types, a job's output has none until it has been read, and only the client could read and plan.

| Option | For | Against |
|---|---|---|
| Plan at the submit, on the columns that are expected. Not built | No new stage | A Java job or a script promises no types, and the risk job is the first link of most chains |
| A process that stays behind on the user's PC. Not built | Every statement would work | It is what the user wants to be rid of |
| A peer runs the client's code in the user's name. Not built | Every statement, and no second way to plan | A PC would hold all of a user's rights, or else the leader would parse users' text in native code |
| **Two stages before the plan: a survey, and one task that plans** | Tasks get only the keys of what the query reads, and failover is any stage's | The planner sees only what its order holds |

The client still parses the statement, checks its parameters and writes out its views, so those errors come at once. The leader holds it as any waiting job.
When its turn comes, its tables are frozen whole. The survey reads the files that have no current schema, and is left out if there are none.
The planning task gets each file's head, without keys or chunks. It returns the plan and the files that the plan's conditions rule out, which are then let go.

A task may not decide what is written: the leader keeps the output, its format and the tables as they were submitted. If the PC that planned is put in quarantine, the query fails.

Without `--detach` the command is there anyway, so it plans as before, with chunks' indexes too.
A submit with a token goes the late way even if nothing is left to wait for. Otherwise its repeat would be another submit, and be refused.

## What is left

- `INSERT`, `MERGE` and the other changes wait in the client. They are planned on one commit of their table, and again if another writer comes first, which a waiting job can't do yet. So does a `PIVOT` that lists no values.
- The types that the survey finds are not kept with the files, so each such query surveys again.
- The order lists every file, which is why there may be 50,000 at most.
