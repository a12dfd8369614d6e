# A job that is left alone

Run as its owner would, 0.1.0 needed someone to watch it. One failed task of 40 threw away the other 39. A new user's job held a `high` one
at 0%. A second stage committed on yesterday's data. After 500 more jobs, a token was forgotten. These choices were weighed on paper, and only the first column was built.

| Choice | Rejected |
|---|---|
| A failed job is **suspended**: it keeps its id, winners, code and frozen input | A new job that inherits winners. Their runs are sealed with the old job's key, and the ledger would need a second way in |
| It gives up its output's name, and a retry checks that what is there hasn't changed | Keeping the reservation. The usual cure for a failure is to fix the code and submit again, which would be refused for hours |
| It closes its leases, and a retry opens a new one | Leaving them open. Closing frees what lost attempts wrote, and no attempt from before the failure can win |
| The leader puts the time to keep it in the record of the failure | A constant in each seat. A record of 0.1.0 must still end its job for good |
| With `--after`, a job has its id, its output's name and its code at once. The leader logs its input when the earlier job commits | Choosing the input as part of applying the commit, which would make the rules for patterns part of the log's meaning. The price is a gap, so the start checks that the folder is still that job's |
| A job after a failed one fails, and can't be retried | Waiting for a retry that may never come, and so hiding the failure from whoever waits for the last stage |
| An input counts as about to change if a job will write in it, not only over it | Only replacements. `/risk` without tonight's folder is as stale as last night's folder |
| `store:` files and `--lines-per-map` are refused while a job will change them | Resolving them later. Both need a file's bytes, which the coordinator never reads |
| A priority that wasn't granted is refused | Running at normal priority with a warning, which nobody reads under cron |
| Old jobs stay in the job table while their outputs exist. Every 100th submit walks the tree for those | A `_REPORT` file in the output, which its owner could edit. An index of outputs, which every purge would have to keep |
| Inputs and parameters are kept apart from the status | In it. The answers to the last 10,000 callers are kept, and a nightly job may name a thousand inputs |

**A wrong first try:** a suspended job kept its input pinned. Pins also tell repair what a running job needs, and tell the PCs' habits when
jobs run. For 16 hours, through the morning's exodus, 60 TB would have counted as needed now. This was found by reading, not measured. Pins now turn into plain holds, in steps.

## What is left

- A suspended job's map outputs are repaired as a running job's are.
- An archived report is not counted in the estimate of a seat's memory. It is a few kilobytes, and more with many inputs.
- A put that is refused for memory doesn't make a suspended job give way. A job does.
- The time lost to other jobs is sampled four times a second, and up to 5 s of it is lost in a failover.
