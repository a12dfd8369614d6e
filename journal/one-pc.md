# A program means what it means on one PC

Four known issues said that a job commits a wrong answer because of what its own script or threads do. Each earlier fix had added a rule that
looks for a mistake, and each rule had then failed some sound job. So each program was run outside deskfarm, on the same records.

| Program | Plain pipeline or `main` | 0.3.0 | Now |
|---|---|---|---|
| Bash's `read` over Latin-1 | Joins two lines | The same | The same |
| A scheduled pool, or a thread's own handler, takes an exception | 2 lines of 3, status 0 | The same | The same |
| `(echo half; exit 1) & sleep 1` | `half`, status 0 | The same | The same |
| `{ sleep 1; echo n; grep -c x f; } &` | `n`, `0`, status 0 | **Fails** | The same |
| `(sleep 1; grep -c x f) &` | `0`, status 0 | The same | The same |
| `.sh` with no `#!` | Depends on who starts it | Dash's lines | Refused |
| `(sleep 7; grep -c 1 f) &` | `1`, status 0 | Fails | Fails |

The fourth and fifth rows differ only in that Bash becomes `grep` in one of them, so that the process has a name that was excused.
The tests now run the plain program and compare, so they hold whatever a later Bash does.

## What was deleted

- The search of standard error for dash's complaints.
- The count of the output pipe's bytes, with the lock around each read, by which a late writer was blamed.

## What was kept, though one PC would carry on

Each ends in a failure with its cause, never in other lines.

| Rule | Why it stays |
|---|---|
| A filter's status counts, as in `exec > >(python3 price.py)` | The first plan was to delete this too. But among thousands of PCs one lacks a module or has a full disk. The filter then dies there alone, and that PC's rows would be lost in silence |
| A writer's death by a signal counts | That is the PC's doing |
| A leftover that holds the output and is idle for 5 s fails the attempt | A pipeline waits for ever for a forgotten server. Here that would take four time-outs of ten minutes to report |
| `grep`'s "binary file matches" | On one PC somebody reads it |
