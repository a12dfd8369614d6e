# Replacing and repeating

Each of these exited 0 and lost data or gave a wrong total. None had a measurable trade-off, so these are the reasons.

| Fault | Choice | Rejected |
|---|---|---|
| `--replace` swapped out the job's own input, and three runs purged it | Refuse any overlap, and replace only what a job wrote. That is known from the objects' kind, so it covers old outputs | Trusting `_SUCCESS`: an output copied from Hadoop has one, and may be the only copy |
| A token joined a job with other code or input, or whose output was gone | A digest of the job and its files' ids must match, and the output must be untouched. Otherwise the job runs again | Refusing every mismatch: a corrected day would then need a person to invent a token |
| The nightly script skipped any day that existed | `put --replace`, which stores nothing if every chunk's checksum is the same | Always replacing: the files get new ids, so the token never joins. Comparing sizes and times: `cp -p` hides a correction |
| It fetched `/risk/latest` under any day's name | An output for each day, over the days up to it | One output: running an old day would take readers back in time |
| Anyone could add to a folder that a put had made on the way | It belongs to the maker. What an administrator makes in a folder, or over an output, stays with its owner | |
| `put --resume` counted copies on wiped disks, which are "away" for three days | Three holders must read their copy through, or the chunk is sent again. No put commits while a chunk has no holder present | Asking the leader who is present: it notices a crash only some seconds later |
| `put FOLDER /claims/` | The folder becomes `/claims`, or the put is refused | `cp`'s rule, by which a repeat makes `/claims/FOLDER` and doubles the input |
| A link called `latest` doubled a month | Refuse, unless told. `--links skip` drops only what the put has already | Skipping every link: one `latest` would cost a month that is linked from another disk |

The fault simulator's model and the audit's had both allowed a job to replace its own input. They now require the
refusal. The simulator accepts any refusal of a submit whose names changed after it was sent, since the leader
decides before the record's turn in the log; it still checks every admitted job's records against the model.

## In detail

### Why the nightly recipe can be repeated

`NightlyIT` runs the script on this page.

| Step | Why a repeat is safe |
|---|---|
| [`sync`](sync.md) | A day changes whole or not at all, and is left alone if its files are the same. An interrupted one carries on. |
| `run --token --replace` | A repeat joins the job, if its code and input are the same and its output is in place. Otherwise the job runs again. |
| `run --incremental` | It maps only the days that are new or corrected, and its [state](../docs/incremental.md) changes only when it commits. |
| `job wait`, or else `job retry` | A job that fails gets one more try with more memory, and keeps the tasks that it finished. |
| `get`, then `mv` | Each day has its own output, and the local file changes whole or not at all. |
