# Do the tests of the wrong answers fail without their fixes?

A model that hadn't written them undid the fix for each of the 31 wrong answers that were known in 0.2.0's jobs, scripts, Java API and nightly scripts, and ran a test that the bug's file names.
A fix with several parts was mostly undone a part at a time, 47 changes in all. Each was compiled by itself and put ahead of the jar on the class path, or made in a copy of the page.

**Every bug's test failed**, with an assertion about that bug, so none was strengthened. Ten of the tests were also run unchanged in the same way, and passed.

| Not caught, or not tried | Why |
|---|---|
| `late_process_callback_loses_records`, without only the rule that names the JDK's process thread | The fix's other rule catches a new thread too. An older one would have to come from a script, and scripts share no worker with such a task. Without both, the test fails |
| The sum that overflows only on the way, in `stream_differs_from_hadoop_in_small_ways` | Not tried. Its other three parts were |
| `KeptStateIT`, the second test of `map_only_job_mixes_two_releases` | Not tried. `UpgradeTest` failed |
