# Recoveries and restores in the whole-office simulator

Only the seats' simulator, with a toy coordinator, had ever run a recovery. So nothing tested what a recovery does to leases, jobs and garbage.

| Option | Verdict |
|---|---|
| Add the faults to the existing seeds | No. Their model follows one log record by record, and would have to be rolled back with it, along with its checks of jobs and kept state |
| A range of seeds of its own, judged by what clients were told (chosen) | The other ranges draw no new random numbers for it. It has puts, plain jobs, moves and removals, but no retries, `--after` or kept state |

From seed 4,000,000, each of up to three rounds has users at work, a backup of every PC, and in half the cases the usual faults. Then three quarters of the PCs, or all, lose their
logs and copies or are put back to the backup, a third of them with their objects. An administrator recovers while some PCs are off, and again when they are back. `Receipts` then demands:

- What was acknowledged is there, under one of its names or below `/recovered`, unless no holder that survives could have had [a tag](tags.md#what-it-cant-do).
- Whatever is there is whole. If the surviving catalogue had every change, the names are exact.
- No id is used twice, and every chunk regains three tagged copies.
- After `--discard-unnamed` and a purge, the disks have no tags and no garbage.

## Finds

| Seeds that failed | Find |
|---|---|
| 4 of 100 | [Restored seats deleted later files](bugs/restored_seats_delete_later_files.md) |
| 31 of 400 | [Nobody joined a founder that had been the leader](bugs/old_leader_founds_empty_office.md) |
| 1 of 200 | The new sweep was started by a change in the catalogue's totals, and missed a damaged copy that was replaced within a second |
| 1 of 400 | A purged file came back, by a tag that a lost history had sealed. Hence editions |
| 1 of 1,000 | `--discard-unnamed` went by the tags' dates, so with wrong clocks it freed nothing. It now goes by leases and objects |
| 1 of 1,000 | [A restored leader crashed](bugs/restored_leader_crashes_on_old_answer.md) |

Two kinds of failure were the check's own. A job that both histories commit is rightly there twice, and the check then followed the copy that it had purged.

## Planted bugs

Seeds 4,000,000 to 4,000,059, which CI runs.

| Planted | Seeds that failed |
|---|---|
| An output comes back without all its parts | 10 |
| A commit's answer doesn't wait for tags | 2 |
| A lost history's tag doesn't stop a deletion | 2 |
| A salvaged object is not taken over, so a purge leaves it | 2 |
| A recovery closes a running job's leases | 0, since tags now save its output too. `SalvageTest` catches it, without them |
