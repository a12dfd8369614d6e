# Weighing requests

A record that is too heavy ends every seat, and again at each start. Testers found ten ways to log one. In each, the guard had weighed a few chosen things,
and applying the record multiplied others.

## What is weighed

| What | How |
|---|---|
| A put | Files, folders, names, each file's reading options, and the parts of its commit |
| A job | The final plan: splits, maps, parts and their columns, the state that it reuses and the one to come, its orders, and its own bytes |
| What a job has done | Its winners' real size. If that passes the estimate and the memory, the job fails |
| Histories | Parameters, counters and logs. Beyond a quarter of the free memory, those with no stored output are forgotten, the largest first |
| Remembered answers | Their size, which is kept to 16 MB |
| The log | The entries that a seat still holds, beyond 16 MB |

Whatever is heavy is weighed [in turn](deciding-in-turn.md), so that two changes can't pass on the same room.

The figures for maps, histories and answers come from the objects' layout, and were not measured on a heap. The testers' cases, with seats of 220 to 400 MB, are their only trial.

## What is bounded

| Option | Outcome |
|---|---|
| Refuse any record over a few MB | Not built: a job over 400,000 files, each in its own folder, could never run |
| Take snapshots sooner | Not built: two that are close corrupt the Raft library's log. If only the log is in a request's way, the leader logs empty entries until the seats have dropped the old ones |
| Cut a put's commit in the client | Built. No message is large, and the log doesn't pause |
| Cut other records in the leader | Built, as `Instalments`: 1 MB a commit, while other changes wait |

## What is left

- Applying a put of very many files is still one long step.
- Parts, pages, instalments, the failing of a job and the forgetting of histories need feature level 2. While some PC has the last release, only the refusals protect the seats.
- There is no test that enlarges every field of every request under a small heap.
