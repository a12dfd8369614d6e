# Scripts, Java jobs and clients: what became of each lead

A model, as fixer, kept this list. "Run" and "Read" say what a row rests on.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| A missing tool behind `2>/dev/null` | fixed | Run. On x86-64 Linux; [the page](bugs/silenced_missing_tool_commits_short.md) says what is left |
| A comment lifts the check of headers | fixed | Run. [The page](bugs/comment_lifts_header_check.md) |
| `read` hangs on a wrapped stream's lock | fixed | Run. For monitors; [the page](bugs/java_read_deadlocks_on_wrapped_stream.md) says what is left |
| Missing packages and old C libraries raise no doubt | fixed | Run. [The page](bugs/missing_package_raises_no_doubt.md) |
| The only sound PC is busy, away, or known to an earlier leader | fixed | Run in simulation. [The page](bugs/doubted_output_counts_while_sound_pc_is_unheard.md). Ten other PCs can still outvote one that is unheard |
| An error in the client ends its host | fixed | Run with the fix only. [The page](bugs/client_error_ends_host_program.md) |
| Reads and piped puts budget the heap apart | fixed | Run for reads. [The page](bugs/java_reads_fill_heap.md) |
| `map_batches` drops times, fractions and fields | fixed | Run. [The page](bugs/map_batches_changes_values_to_fit.md) |
| Nested and infinite times in Python | fixed | Run. [The page](bugs/nested_times_change_in_python.md) |
| A shared `SeedSequence` | fixed | Run. [The page](bugs/shared_seed_sequence_repeats_draws.md) |
| A frame of 10,000 columns | only slow | Run. Numbers of one type now take 0.03 s of the processor in place of 10.8 s. Mixed types are as before |
| The tracer cuts `writev` short | fixed | Read. Earlier: `DivertedSharedMemoryTest.norAnyKindOfWriteInAnyThread` |
| A field's own U+240A | fixed | Read. Earlier: `TablesIT.aFieldsOwnSignIsKeptOrRefused` |
| An impure map slips past the sample | open | Read. `IncrementalTest.aChangeInOneOfManySlowSplitsIsNoticed`; [the argument](bugs/impure_map_missed_by_sample.md) |
| Background failures, Bash's `read`, exceptions that a pool takes | no bug | Read. They are [as on one PC](one-pc.md). The manual lacks the limit of Bash's `read` |
| `read_sql` makes floats | no bug | Read. pandas converts the exact rows that it is given; [the manual](../docs/python.md) |
| Ties with negative sums | not tried | Read: real, since a sum sorts as the bytes of a double. It needs an ordered prefix |
| A `Row` that a helper class keeps | not tried | Read: real, since `KeptRecords` looks only at the job's own fields |
| `chmod` of a linked shipped file | not tried | Read: real, since `Inventory` keeps no modes |
| Naps other than SIGSTOP | not tried | |
| A header dropped from each split; a stale field within one `map`; a repeated accident to a shipped copy; counters behind a late `tee`; tabs left by a line with none; flipped bits | not tried | |
| A put from a dead pipe; the gateway's first row; an orphan under `env -i`; litter | not tried | |
| A combiner drops the tab before an empty value; rows that all end in a tab are split at commas; shipped folders lose their times | not tried | |
| An empty reason for a full run; a needless preemption | not tried | |
| `sync`: renames, cut short rows, damaged footers, retries of S3 | not tried | |
| The gateway: CRLF in `.tables`, hidden folders, composed accents | not tried | |
| A backup's message if a folder can't be synced; `list_zip` with NULL; two alert rules | not tried | |
| The unsteady `PolicyIT`, `WorkersTest`, `ControlTest` and `IncrementalTest` | not tried | |
