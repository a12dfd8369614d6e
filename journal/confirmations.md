# One rule for telling a client that something is stored

A file outlives the catalogue only through its [tags](tags.md), so no client may hear of it before three holders have each one.
At first each kind of answer had its own wait, in the leader's memory, which found the files by their path. Three answers got past it:
[a job's after 3 s](bugs/output_acknowledged_without_tags.md), [a moved put's](bugs/moved_put_acknowledged_without_tags.md), and [an unchanged put's](bugs/replace_repeat_acks_without_tags.md).

**The rule now.** A commit enters a list in the replicated state (`UntaggedCommits`). Every leader works through that list, whether or not anyone asks, finds the files by the commit's number,
and logs each commit that is done. Every answer passes one place (`Confirmations`), and tells of no commit that is on the list.

| Option | Verdict |
|---|---|
| A job state between running and committed | No. Clients of 0.2.0 would take it for an end. The job shows as running, and the stall says why |
| Tag the parts before the commit | No. A recovery would bring back the output of a job that was cancelled in between |
| Hold a job's status back, as a put's answer is | No. `job status` would exit 3 and name no cause. It is held only while the work goes forward |
| Keep the list in the leader's memory | No. The next leader can't tell a job that was reported from one that wasn't, and would show old jobs as running while their holders are off |
| Take the commit back if a part is lost | No. Readers and later jobs may have seen it. The job commits only with three working holders of each part, so until then a task can run again |

## What it costs

- One more log record for each put and job, and one more round of the log before its answer.
- A job whose part has lost a holder commits only when another PC has a copy. If none can take it, the job stalls and names the holder.
- If holders go in the moment after the commit, the output can be read while its job shows as running. If their disks are lost, the job shows as failed, and the output has to be removed.
- `job list` doesn't wait, so it shows a job as running for some milliseconds after its output appears.
- An unchanged `put --replace` has its tags sealed again. That, and a commit that was moved while it waits, make the leader look through all names once for each round. It no longer works out their tags.

## How it is checked

`ConfirmationsTest` has the stories. In the simulator's recovery seeds, every put and output must have had three tagged holders when it is acknowledged.
Those seeds used to excuse a file whose holders were away at that moment, and no longer do.
