# What became of 0.6.0's bugs

Models, as testers, had shown 129 bugs on real processes. Most came from 18 causes, and each cause got one mechanism. [bugs/](bugs) has a file for each fixed one, and [the known issues](../docs/known-issues.md) have the rest.

| Mechanism | What it costs |
|---|---|
| [Overload](overload.md): a home's account in runs plus ranges, losses by holder, bounded links | 36 bytes of scratch for each piece. The calm job on 1,000 peers is [no slower](largest-job.md) |
| [One rule of spread](separation.md) | Less even disks, and gathered chunks are copied again |
| [Licences](licences.md), [logged doubts](doubts.md) and [large outputs](large-outputs.md) | `--at-once` discards more attempts. A job whose names don't fit the seats fails |
| [Tokens in a table's version](statement-tokens.md), [users' text](users-text.md), [one version for a query](query-versions.md) | More repeats are refused, and some old views must be made again |
| [Loading tables](loading-tables.md) | More refusals, and one small put for each commit |
| [Recovering tables](recovering-tables.md) | Backups have version 3. Each map hashes its vector |
| [Erasing what was named](erasing-what-was-named.md), [sources of rows](sources-of-rows.md), [publishing](publishing.md) | Users purge copies themselves. Backups have no tasks' logs |
| [Python's items](python-items.md) | Quick items should take about twice as long. Not timed |
| [Drivers' promises](drivers-promises.md), [truthful reports](truthful-reports.md) | Slower listings, and more plannings of a statement with parameters. Not timed |
| [Columns from paths](columns-from-paths.md), [long statements](long-statements.md), [texts against numbers](text-against-numbers.md) | A stated depth of 400, and more ambiguous columns |

## Still open, of the 129

- `seats_folder_opens_every_file` and `repair_of_runs_ignores_its_share` have had no attempt yet.
- `many_kept_files_depose_every_leader` no longer takes the office down, but with its long names the job is refused by its weight. With short names, 999,000 files commit.
- Smaller remainders of others have names of their own among the known issues.

## What new testers found

Three testers of 0.6.0 found 38 more bugs in under an hour. Four testers of the fixes then found 26 in half an hour each, about half of them made by the fixes.
Those were mostly a guess with too little behind it: that one equal file shows a move, that a cast shows a parameter's type, that a table has one origin. So each change needs its tester, and the last fixes have had none.

One record of 1,537 calls under 17 faults showed a breach. Its checker still had 0.6.0's rule that an erasure reaches a table's copies. With that mended it explained the record up to one late read, which the tester judged by itself. A clean record is still owed.

## What went badly

- Nine builds at once gave a load of 100 on 32 cores. Several fixes' tests were therefore never seen to fail without them: some of those for recovery, tokens, waking, erasure's commands, and all of those for paths and long statements. For these, the failure of the tester's script is the evidence.
- One new fault test had its time limit eased. A tester noticed, the limit is back, and its miss is `nappers_pass_for_slow_pcs`.
- The start-up cache [outgrew a peer's first heap](bugs/peer_outgrew_its_first_heap.md), which only the package's tests showed.
