# Stalls, repair, quotas and the seeds: what was settled

A model, as fixer, went through these for 0.5.0.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| A rerun is ordered while its holders rejoin | fixed | Run. [Its page](bugs/rerun_ordered_while_holder_rejoins.md) |
| A last try waits again and again | fixed | Run. [Its page](bugs/last_try_waits_again_and_again.md) |
| `SharedCoresTest`, seeds 28 and 33 | no bug | Run. [The story missed its moment](loosened-tests.md#checks-that-were-put-back-for-050) |
| Seed 6000326: an unread answer is deleted | no bug | Run. Its purged table lost its last snapshot, and [an answer goes with its file](../docs/commands.md). The model now knows that: `QueriesTest.anAnswerOutlivesAPurge…` |
| Seed 60000545: a map runs again | no bug | Run. All three holders [never listed their disks](bugs/job_awaits_unreconciled_pc.md) |
| The test of ill readers | fixed | Run. [Its page](bugs/ill_readers_rerun_finished_maps.md) |
| The check that a refused merge deserved it | fixed | Run. [Back](quotas.md#in-the-simulator), but for refusals over absent holders |
| The seeds hold each job to ending or naming its wait | fixed | Run. They mended every fault first, and saw a departure's failure only if it ended the job. Now `UnmendedFaults` and `Fences.requireRealFailure` |
| The only able PC is away, and has run a task | fixed | Run. [Its page](bugs/able_pcs_absence_fails_job.md) |
| `rare_interpreter_fails_job`: it has run none | no fix possible | Reading. Nothing tells that from a job that no PC can run, which must fail. A busy PC gets two minutes, and the search ends after 100 PCs. [Scheduling](../docs/scheduling.md#when-tasks-fail) |
| `only_copy_on_uncallable_pc`, and `cat`'s message there | fixed | Earlier, and run: `UncallablePeersTest`. The PC sends the copy out; the message is unchanged |
| `untried_stress_leads`: a PC that is never reconciled | fixed | Run. [Its page](bugs/job_awaits_unreconciled_pc.md) |
| The same: a put waits for a large chunk's copy | fixed | Earlier, by reading: [a commit waits for no repair](confirmations.md). `ConfirmationsTest` |
| The same: a drain of 100,000 objects | only slow | Reading. A tester's 6,300 took 12 s |
| `leader_never_recovers_from_backlog` | fixed | Run, on the modelled leader and not on stand-ins. [Its page](bugs/leader_never_recovers_from_backlog.md) |
| `run_copies_on_one_switch` | fixed | Run, for renewal. [Its page](bugs/run_copies_on_one_switch.md) says what is left |
| `default_quota_ends_job` | fixed | Earlier, and run: `QuotaKeeperTest`. That running tasks aren't counted is in [the manual](../docs/quotas.md) |
| `napping_holders_rerun_finished_maps` | no bug | Reading. No copy answers, and `--holder-wait` waits for them. [Promise 4](../docs/promises.md) |
| `renewal_unthrottled` | no bug | Reading. Each copy is booked against its share of the links, even if it then goes at full speed. `RenewalTest.inAStormRenewalHasHalfOfEachLink`; [the store](../docs/store.md#repair) |
| `committed_output_out_of_reach` | no fix possible | Reading. If three PCs in four go faster than copies can be made, a third of the chunks lose all four holders, and most parity goes too. Nothing is lost. [The store](../docs/store.md#reading-by-day) |
| `dark_floor_stops_office` | open | Reading; no new idea. `MajoritiesTest.soMayTheOther` |
| `readdressed_seat_and_lost_disk_stop_office` | open | No new idea. `SeatMovesTest.theyCarryOnAlsoIfTheMoverLostItsBookmark` |
| `waking_leader_retires_restored_seats` | open | No new idea. `BranchesTest.restoredSeatsCarryOnWithASleeperThatHeardOfTheirElection` |
| `sleepers_take_majority` | no fix possible | Reading. A minority can't tell sleepers from a cut. [The coordinator](../docs/coordinator.md) |
| `ill_floor_of_three_stops_job` | only slow | Run. All 40 seeds commit, with the fourth promise checked |
| `small_job_fetches_short_chunk` | only slow | Reading. Its test is still expected to fail |
| `rerun_waits_in_idle_office`, `nights_missed`, `slow_link_overrun`, `untraced_waits` | only slow | Reading of their journal pages. None was run again |
| Many jobs at once are slow | only slow | Reading. All of them committed |
| `fleet_storms_barely_commit` | only slow | Run, in the model only. `sim --full-size` played the Fleet's storms 1, 2, 3 and 5 on 1,000 PCs with a fifth of a core each. All committed, in 81 to 90 s, with no promise broken and 0.7 to 4.5% of the maps run again. It has no change of leader; the last six real storms, which had them, [committed too](fleet-runs.md) |
| `workday_recovery_timeouts` | only slow | Run, once. The outside audit's `workday-recovery`, with 14 peers on four shared cores, had 281 calls, three recoveries and no violation. Every repeated request got through |
| `unchecked_answers`: the job on three sites | no bug | Run, smaller. That output is gone. `bench/sites --peers 24 --gb 1 --mbit 6` ran a calm job and two evenings, in 23, 63 and 54 s, and all three equalled DuckDB's answer. Why the first was so quick is still not known |
| Two threads for each job that a PC gathers for | only slow | Run. With 1,000 jobs at once, which is the limit, two of three peers had 2,050 threads and 460 MB each. All jobs committed the same answer, and the threads ended. The leader kept a core busy |
| `peer drain` counts twice | fixed | Run. The second count is of tags, and [now says so](bugs/drain_counts_twice.md) |
| `JobFaultsIT.aJobThatCannotReachItsInputSaysWhatItWaitsForAndCarriesOn` | no bug | Run. The test was wrong, [in two ways](test-tiers.md#causes-that-were-found-later) |
| `admin switch --stop` exits 3 after the office has gone on | fixed | Run. [Its page](bugs/stop_reports_failure_after_switch.md) |
| A stop that was called off under 0.4.0 strands the upgrade | open | Run, in the simulator. [Its page](bugs/called_off_stop_strands_next_upgrade.md) |
| `chatty_script_is_slow` | only slow | Run. Two million lines on standard error take 21 s, where a tester had 2.6 s under 0.4.0. [The page](bugs/java_log_words_rerun_tasks.md) |
| `s3_parquet_checked_column_by_column` | only slow | Reading. [A lead](open-leads.md#scripts-and-clients) has the figures |
