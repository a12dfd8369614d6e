# What became of the last finds in `sync`

A model, as fixer, kept this list. "Run" and "Read" say what a row rests on.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| `--delete` and a bare mount point with a batch, a rewritten file or stored days | fixed | Run. [The page](bugs/sync_delete_still_trashes_unmounted_share.md) |
| A bare mount point that was given about as much as its share had | open | Run. [The page](bugs/sync_delete_trashes_share_behind_full_mount_point.md) |
| `--links skip` keeps `current` and not the dated link | fixed | Run. [The page](bugs/links_skip_counts_hidden_copy_twice.md) |
| An added option, a longer `--types` or a new name costs a day its own options | fixed | Run. [The page](bugs/added_option_overwrites_days_own_format.md) |
| A correction in parts is refused | fixed | Run. `WholeDaysIT.evenIfEachPartHasOneDay`. Files that 0.4.0 stored need `--drop-options` |
| Holes in a small gzip, or in a table of any name | fixed | Earlier. Run: `WholeDaysIT.aHoleIsFoundInAnyTable` |
| A failed read waits for memory | fixed | Earlier. Read: `CrewTest.aFailureEndsTheWaitForALoan` |
