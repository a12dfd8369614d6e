# What became of the false reports

A model, as tester, listed false statements of the dashboard, `status` and `job explain`. Each fixed row's test was seen to fail on the old code.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| Green for a user over his quota | fixed | [Its file](bugs/dashboard_green_over_quota.md) |
| Skew among few tasks | fixed | [Its file](bugs/explain_misses_skew_of_few_tasks.md) |
| Time lost to absence | fixed | [Its file](bugs/absence_is_underestimated.md) |
| `local up` after a revocation | fixed | [Its file](bugs/local_up_fails_after_revocation.md) |
| Old seats in a dark office | fixed | [Its file](bugs/dark_office_shows_old_seats.md) |
| Phases that never happened | fixed | [Its file](bugs/explain_shows_phases_that_never_were.md) |
| `query_stage_false_commit_time` | fixed | The same cause |
| Another's stall | fixed | [Its file](bugs/anothers_stall_is_half_a_sentence.md) |
| A user who may read nothing | fixed | [Its file](bugs/dashboard_green_with_nothing_to_read.md) |
| `revoked_pc_shown_lost_with_seat` | fixed | [Its file](bugs/revoked_pc_shown_lost_with_seat.md). On the old code its test stops earlier, at `local up` |
| `reports_miscount`: dropped reruns | fixed | [Its file](bugs/dropped_rerun_is_counted.md) |
| `reports_miscount`: one of three changes of leader | no bug | Three in nine seconds are all counted: `UnattendedTest.everyChangeOfLeaderIsReported`. By reading, a leader is left out only if it commits nothing for the job, so to the job it is one outage. [The report's page](../docs/formats/json.md) says so |
| `reports_miscount`: a leader's last second | no fix possible | By reading. Only the lost leader and the lost PC knew of such an attempt, short of a synced record before every start. The report's page and `job explain` say so |
| Drains, deadlines, working hours, full disks, lost data, quarantine, uncallable PCs and 4,000 PCs | no bug | `ServerTest` shows each to a browser |
| `wrong_clocks_outvote_right_ones` | open | `MajoritiesTest.mostOfTheClocksMayBeWrong`. No new idea |
