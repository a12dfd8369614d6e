# Scripts, Java jobs, sync, the gateway and clients: what became of each lead

A model, as fixer, kept this list. "Run" and "Read" say what a row rests on.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| A crash in mid-pipeline under Bash | fixed | Run. From Linux 6.15; [the page](bugs/bash_hides_crash_in_pipeline.md) |
| Status 1 in mid-pipeline | open | Run. `DisturbancesTest.soIsAFailureWithStatusOne`; [why no fix is possible](bugs/pipeline_hides_status_one.md) |
| `sh` and a silenced missing tool | open | Run. [The fix failed](bugs/sh_hides_silenced_missing_tool.md) |
| Two faulty PCs; `python2` taken for `python3` | fixed | Run in simulation. [The page](bugs/two_faulty_pcs_agree_on_short_output.md) |
| Eight harmless doubts hide a real one | fixed | Run. [The page](bugs/harmless_doubts_hide_real_one.md) says what is left |
| A lone PC's doubted output | no fix possible | Read. It is all that a sound script with an optional tool shows too; [the manual](../docs/workers.md#limits) |
| A probe reruns a finished map; a second departure after it | fixed | Run in simulation. [The page](bugs/probe_reruns_finished_map.md) |
| A new leader forgets which PC did better | fixed | Run in simulation. [The page](bugs/new_leader_forgets_better_pc.md) |
| Our own folder in a doubt fails a random mapper | fixed | Run. [The page](bugs/own_folder_name_fails_random_mapper.md) |
| One PC's doubt fails a random map | fixed | Run. [The page](bugs/one_pcs_doubt_fails_random_map.md) |
| One PC's zeros beat an agreed total | fixed | Run. [The page](bugs/failing_tool_beats_sound_pcs.md) |
| A new doubt that lasts reruns a task for ever | fixed | Run. [The page](bugs/lasting_new_doubt_reruns_for_ever.md) |
| Warnings that vary fail a sound job | open | Run. [The page](bugs/varying_warnings_fail_sound_job.md) |
| A killed subshell commits short | fixed | Run. [The page](bugs/killed_subshell_commits_short.md) |
| Many doubts hide one more of their sort | open | Run. [The page](bugs/many_doubts_hide_one_of_their_sort.md) |
| A chatty script is slow | fixed | Run. [The page](bugs/chatty_script_is_slow.md) |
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
| Background failures, Bash's `read`, exceptions that a pool takes | no bug | Read. They are [as on one PC](one-pc.md). [The manual](../docs/streaming.md#failures-and-limits) has the first two |
| `read_sql` makes floats | no bug | Read. pandas converts the exact rows that it is given; [the manual](../docs/python.md) |
| Ties with negative sums | fixed | Run. [The page](bugs/negative_sums_tie_out_of_order.md) |
| A `Row` that a helper class keeps | fixed | Run. [The page](bugs/row_kept_by_helper_changes.md) |
| `chmod` of a linked shipped file | fixed | Run. [The page](bugs/chmod_of_shipped_file_reaches_next_task.md) |
| A combiner drops the tab before an empty value | fixed | Run. [The page](bugs/combiner_drops_tab_before_empty_value.md) |
| `--csv-columns` splits at a quoted comma | fixed | Run. [The page](bugs/column_with_comma_cannot_be_named.md) |
| An empty reason for a full run | fixed | Run. [The page](bugs/full_run_has_empty_reason.md) |
| `sync`: a rename from no date, or under `--together none` | fixed | Run. [The page](bugs/sync_counts_newly_dated_file_twice.md) |
| `sync`: empty days taken for a rename | fixed | Run. [The page](bugs/empty_days_taken_for_rename.md) |
| `sync`: a short row that was cut after quotes | fixed | Run. [The page](bugs/sync_stores_short_row_cut_after_quotes.md) |
| `sync`: damaged footers and pages of Parquet | fixed | Run. [The page](bugs/sync_stores_damaged_parquet.md) |
| `sync`: retries of S3 | fixed | Run. [The page](bugs/sync_gives_up_on_busy_s3.md) |
| `sync`: another mount point resends | fixed | Run. [The page](bugs/sync_resends_from_another_mount_point.md) |
| `sync`: no renewal during `--settle` | fixed | Run. [The page](bugs/sync_falls_silent_while_settling.md) |
| `map_batches` takes times for numbers | fixed | Run. [The page](bugs/map_batches_reinterprets_times.md) |
| A failed transfer waits for memory | fixed | Run. [The page](bugs/failed_transfer_waits_for_loan.md) |
| The gateway: CRLF in `.tables` | fixed | Run. [The page](bugs/gateway_table_has_other_line_ends.md) |
| The gateway: hidden folders | fixed | Run. [The page](bugs/gateway_table_hides_what_it_leaves_out.md) |
| The gateway: composed accents | fixed | Run. [The page](bugs/gateway_lists_nothing_for_other_accents.md) |
| Rows that all end in a tab are split at commas | no fix possible | Run. `Smith,J<TAB>` is also how Streaming passes on a line of CSV. A refusal where no reducer ran was tried and undone, since it refused the sound chain of `TablesIT.rowsThatAreOnlyCopiedKeepTheirLineBreaks`; [the manual](../docs/input-files.md#a-jobs-output) |
| A faulty PC wins by fewer doubts | fixed | Run. [The page](bugs/faulty_pc_wins_by_fewer_doubts.md) |
| A script that one PC lacks | fixed | Run. [The page](bugs/missing_script_on_one_pc_commits_short.md) |
| `sync`: an added option or a new name costs a day its format; a correction in parts | fixed | Run. [The page](bugs/added_option_overwrites_days_own_format.md) |
| `sync --delete` and a bare mount point with one file | fixed | Run. [The page](bugs/sync_delete_still_trashes_unmounted_share.md) |
| `--links skip` follows a link to a backup | fixed | Run. [The page](bugs/links_skip_counts_hidden_copy_twice.md) |
| `sync`: holes in a small gzip, or under any name | fixed | Run. [The page](bugs/sync_misses_hole_in_small_gzip.md) |
| Items that share a seed; a list of seeds is refused | fixed | Run. [The page](bugs/items_sharing_seed_repeat_draws.md) |
| Tabs left by a line with none | fixed | Earlier. Run: `NamedOutputTest.aLineWithoutATabLeavesNoneOnTheOthers` |
| An orphan under `env -i` | fixed | Earlier. Read: `ScriptAftermathTest.aLeftoverWithNoEnvironmentIsNotWaitedFor` |
| The gateway's first row | fixed | Earlier. Run: `GatewayReadersIT.noLibraryTakesAFirstRowForTheHeader`. A client that asks for bytes gets them, as [the manual](../docs/gateway.md#tables) says |
| `sync`: a rename while the holders are away | fixed | Earlier. Read: [the page](bugs/rename_unseen_while_holders_away.md) |
| `sync`: an edit on sshfs | fixed | Earlier. Read: [the page](bugs/sync_misses_edit_on_sshfs.md) |
| The Java client calls a passing shortage final | fixed | Earlier. Read: [the page](bugs/java_passing_shortage_is_final_refusal.md) |
| A killed child of a Python function; a PC that lacks the locale or zone | fixed | Earlier. Read: [children](bugs/map_killed_child_returns_short.md), [locales](bugs/missing_locale_garbles_arguments.md), [zones](bugs/missing_time_zone_shifts_days.md) |
| `sync`: text cut between rows | open | Run. `LastRowTest`; [the page](bugs/text_cut_between_rows_is_stored.md). No new idea |
| A header dropped from each split | no fix possible | Read. It looks [like a filter](two-readings.md); [the manual](../docs/streaming.md#mappers-and-reducers) |
| A stale field within one `map` | no fix possible | Read. The calls are [those of a default that is overridden](two-readings.md); [the manual](../docs/java-jobs.md#failures) |
| A put from a dead pipe | no fix possible | Read. The pipe [closes as a finished one does](two-readings.md); [the manual](../docs/commands.md) |
| A flipped bit in a job's own variable | no fix possible | Read. Only [doing all work twice](two-readings.md) could tell; [the manual](../docs/bad-memory.md) |
| A repeated accident to a shipped copy | no fix possible | Read. It looks like [a script that edits its copy](bugs/emptied_own_copy_of_shipped_file.md), which 0.4.0 allows; [the manual](../docs/streaming.md#commands-and-files) |
| Counters behind a late `tee` | no fix possible | Read. A late filter looks like [a heartbeat that never ends](bugs/counters_lost_behind_tee.md), so any wait has an end; [the manual](../docs/streaming.md#environment-and-standard-error) |
| `sync`: a backdated edit on Windows | no fix possible | Read. Size and times are the same, and only reading tells, which `--verify` does; [the manual](../docs/sync.md) |
| `sync`: a share's cache hides another PC's writer | no fix possible | Read. The writer's PC may hold its bytes back until it closes the file, so no look from here is sure; [the manual](../docs/sync.md#bad-files) |
| `Batch.row` gives one moving row | no bug | Read. Its Javadoc says so, and has since batches came |
| Shipped folders lose their times | no bug | Read. With times, a fresh checkout would change a job's digest, and so end its token and kept state; [the manual](../docs/streaming.md#commands-and-files) |
| `sync --together folders` stores a part of a folder with a bad file | no bug | Run. It exits 1 and names the file, and `SyncIT.aBadFileHoldsBackOnlyItsDay` asks for just that; [the manual](../docs/sync.md#a-day-is-whole) |
| `sync`: two sources send one day at once | no bug | Read. One exits 1 and can be repeated. It would anyway, since the other changes its day; [the manual](../docs/sync.md#a-day-is-whole) |
| `sync`: a job starts before all parts end | no bug | Read. Each day is whole, and [the manual](../docs/sync.md) says to wait |
| `sync`: a cut bare tar, or cut UTF-16 with no mark | no bug | Read. Unless `--encoding` is given, neither is text, and jobs refuse both whole or cut. With it, the text is judged as any other. [The manual](../docs/sync.md#bad-files) lists what is checked |
| `sync`: S3's redirections, China and virtual hosts | no bug | Read. Each fails loudly, and `AWS_ENDPOINT_URL` reaches any server that takes paths; [the manual](../docs/sync.md#s3) |
| The nightly script, run for a day before the latest seven, removes that result | no bug | Read. It fetches the CSV first, and keeps seven dates, as [it says](../docs/nightly.md) |
| `NoQuorum` is silent if a leader answers one minute in five | no bug | Read. It is for five minutes with no answer; [the manual](../docs/monitoring.md#alerts) |
| `ChunksOutOfReach` fires across a gap in the samples | no bug | Read. Every sample of those 14 hours showed unreadable files, and other rules fire for the gap |
| Litter: `/.schemas-…` after a killed client | no bug | Read. It holds no rows and is hidden from jobs; [the manual](../docs/types.md#files-that-have-no-schema-yet) |
| Litter: a killed container's shared memory | no fix possible | Read. From another namespace, [a dead owner looks like a live one](bugs/removed_pieces_fail_every_attempt.md). A restart frees it |
| A needless preemption | only slow | Read. The wait that led to it [now lasts two minutes at most](bugs/reduce_awaits_busy_pc_after_lost_base.md) |
| Naps other than SIGSTOP | not tried | Read: `FreezeWatch` waits in a call that the kernel's freezer cuts short as it does a write. No PC was suspended |
| A query runs again without end if its answer is out of reach | fixed | Run. [The page](bugs/query_runs_again_without_end.md) |
| `POST /sql` gives 400 for an answer that a recovery lost | fixed | Read, and no test. The same page |
| A backup's message if a folder can't be synced | fixed | Run. [The page](bugs/unsyncable_backup_folder_is_not_named.md) |
| `list_zip` with NULL | fixed | Read: `QueryPlannerTest.rareFormsAnswerAsInDuckDb` |
| `DivisibleGroups` with a random map that runs again | no bug | Run, in the simulator: `BusyKeysTest.aMergeOfSummariesThatWerePutOutIsDoneAgain`. The commit compares each merge's digest with its segments' winners |
| Two jobs in `LastingMemory.free` | fixed | Run. [The page](bugs/idle_worker_deletes_anothers_shared_memory.md) |
| `map` fails on a seed of the caller's own class | fixed | Run. [The page](bugs/map_fails_on_own_seed_class.md) |
| A generator that the function and one item hold | fixed | Run. [The page](bugs/generator_of_one_item_repeats_draws.md) |
| `IncrementalTest`'s known bug doesn't always show | fixed | Run. Its one seed's sample hit the changed split, so it now tries five |
| The unsteady `WorkersTest` | fixed | Earlier, and run. [It was starved](test-tiers.md#causes-that-were-found-later) |
| The unsteady `ControlTest` | only slow | Run. The same page |
| The unsteady `PolicyIT` | fixed | Earlier, by [an inferred cause](bugs/starting_program_doubles_memory.md). Run: it did not fail again under load, so that is still unproven |
