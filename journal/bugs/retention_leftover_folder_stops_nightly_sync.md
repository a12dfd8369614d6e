# A folder that retention had emptied stopped every night's load

**Found by** a model, as tester of a change.

**How it showed.** In a source of `YYYY/MM/DD`, retention left `2026/04` empty. From then on `sync --delete` stored no day. An emptied day, or a folder of pending files, made it exit 1 each night. 0.4.0 loads them all.

**Cause.** Any emptied folder was taken for [a bare mount point](../bare-folders.md).

**Fix.** The folders of days and months are doubted only if they were mount points. Nor is the very folder that had the files. A first fix knew only `YYYY/MM/DD`, and [let half days in](bare_month_counts_restated_day_twice.md).

**Tests.** `BareFoldersIT.retentionMayLeaveTheFoldersOfDaysAndMonthsBehind`, `aMonthMayBeNamedInAnyWay`, `theVeryFolderThatHadTheFilesMayBeEmptied` and `butAnEmptyYearMayBeAnArchivesMountPoint`.

**Cost.** An undated folder that is made anew with fewer files and under half the bytes still needs `--mounted`, since a swapped folder looks just so. That is the last of the tester's four cases, so the script still fails. So does an emptied undated folder whose files 0.4.0 stored, or whose file system keeps no times of creation.
