# A full disk under a script's sort committed short output

**Found by** a model, as tester of scripts.

**How it showed.** `join <(sort) <(zcat table | sort)` exited 0 on a PC with 25 MB free, and the job lacked that map's rows.

**Cause.** `FullDisk` looked only at attempts that had failed, and Bash hides the status of `<(...)`.

**Fix.** The worker samples the free room while the task runs. Under 1 GB the output is doubted, and with the system's words for a full disk it is the PC's failure. See [the one verdict](../disturbed-tasks.md).

**Test.** `DisturbancesTest.aFullDiskFailsAnOutputAndANearlyFullOneOrAStopIsDoubted`.

**Cost.** Where every PC has under 1 GB free, each task with programs runs at least twice.

**Not enough.** Asking for the room at the end, since `sort` deletes what it spilled.
