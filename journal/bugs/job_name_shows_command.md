# `job list` showed other users a policy number

A job's default name is its command, such as `grep P1234567`. The report hid `inputs` and `parameters` from other users, but not the name, nor the failure, which quotes the command too.

`JobQueries` now takes the name, the failure and the tasks' status line out of another user's job, and `--name` matches only one's own. A blander default name
was the other way. It would have left the stored names, and forecasts go by the name.

Test: `ErasureIT`.
