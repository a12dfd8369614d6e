# What became of the last finds in `sync`

A model, as fixer, kept this list. "Run" and "Read" say what a row rests on.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| `--delete` and a bare mount point with a batch, a rewritten file or stored days | fixed | Run. [The page](bugs/sync_delete_still_trashes_unmounted_share.md) |
| A real mount point that was given as much as its share had, or rewritten files | fixed | Run, with bind mounts. [The page](bugs/rewritten_file_stands_for_unmounted_history.md) |
| A day that was synced alone vouches for a bare mount point | fixed | Run. [The page](bugs/day_synced_alone_vouches_for_bare_mount.md) |
| A mount point that vanishes with its share | fixed | Run. [The page](bugs/sync_delete_trashes_share_whose_mount_point_vanishes.md) |
| An emptied month, day or folder of pending files exits 1 | fixed | Run. [The page](bugs/retention_leftover_folder_stops_nightly_sync.md) |
| An undated folder that is made anew with under half its bytes is refused | no bug | Run. It has two readings, and the refusal names `--mounted`. [The manual](../docs/sync.md#unmounted-shares) |
| A folder that was never seen as a mount point, and was given as much as it lacks | open | Run. [The page](bugs/sync_delete_trashes_share_behind_full_mount_point.md) |
| `--links skip` keeps `current` and not the dated link | fixed | Run. [The page](bugs/links_skip_counts_hidden_copy_twice.md) |
| An added option, a longer `--types` or a new name costs a day its own options | fixed | Run. [The page](bugs/added_option_overwrites_days_own_format.md) |
| A correction in parts is refused | fixed | Run. `OwnOptionsIT.evenIfEachPartHasOneDay`. Files that 0.4.0 stored need `--drop-options` |
| Holes in a small gzip, or in a table of any name | fixed | Earlier. Run: `WholeDaysIT.aHoleIsFoundInAnyTable` |
| A failed read waits for memory | fixed | Earlier. Read: `CrewTest.aFailureEndsTheWaitForALoan` |
| Parquet in S3 is checked with a request for each column | fixed | Run. [The page](bugs/s3_parquet_checked_column_by_column.md) |
| A log that begins with zeros holds back its day | no bug | Run. A copy whose first blocks never came has the same bytes, and lacks rows. The refusal names the zeros and `--unended`, which stores it. [The manual](../docs/sync.md#bad-files) |
| A doubted month counts a day twice, and a doubted year lets half days in | fixed | Run. [The page](bugs/bare_month_counts_restated_day_twice.md) |
| An emptied month that isn't written `YYYY/MM` stops every day | fixed | Run. `BareFoldersIT.aMonthMayBeNamedInAnyWay` |
| Stubs in a bare mount point replaced the share's files | fixed | Run. [The page](bugs/bare_mount_stubs_replace_shares_files.md) |
| A month on an absent share was trashed after an upgrade | fixed | Run. [The page](bugs/upgraded_month_share_is_trashed.md) |
| A table of months stopped loading when one shrank | fixed | Run. [The page](bugs/monthly_table_stops_loading.md) |
| A branch that retention emptied stopped every day | fixed | Run. [The page](bugs/quiet_branch_stops_every_day.md) |
| A day that was exported again and synced alone was refused | fixed | Run. [The page](bugs/rerun_day_synced_alone_is_refused.md) |
| A folder that went bad during a sync kept its old parts in silence | fixed | Run. [The page](bugs/folder_gone_bad_keeps_old_parts_silently.md) |
