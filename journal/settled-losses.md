# Upgrades, backups, recovery and possible losses

A model, as fixer, went through these leads. "Run" and "Read" say what each row rests on.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| `--verify` misses damage to moments of 0.4.0 | **fixed** | Run. [For damage after the upgrade](bugs/verify_passes_damaged_old_moment.md) |
| A damaged moment stops a nightly `--prune` | **fixed** | Run. [The moment is written](bugs/damaged_moment_stops_nightly_backup.md) |
| An unmounted share is remembered as known | **fixed** | Run. [It is forgotten once the share is accepted](bugs/bare_mount_point_stays_known.md) |
| `rm -r`, then `--prune` (`prune_after_own_disaster`) | **no bug** | Read. The trash has the files, and pruning was asked for: see [the manual](../docs/backup.md). After a recovery that lost commits it [is refused](bugs/recovered_cluster_prunes_only_backup.md) |
| Unnamed copies count unread | **fixed** | Run. [They are read](bugs/drain_trusts_unread_unnamed_copies.md) |
| A verdict on trash is reused | **fixed** | Run. [It lost a chunk](bugs/trash_drops_parity_on_old_reading.md) |
| A drain waits under `disk_copies=4.25` | **fixed** | Run, in one process. [Thin cover hid the need](bugs/drain_waits_for_disk_limit.md) |
| `sql --output --replace` runs twice at a switch | **no bug** | Read. `Caller` lets a change that was sent twice expire, and `SqlCommand` repeats only refusals |
| A second unpacking passes the launcher | **fixed** | Run, but only with the fix. [It always checks](bugs/second_unpacking_passes_launcher.md) |
| `chown` makes a seat's log a copy | **no fix possible** | Read. To the same owner, it leaves the traces of a restore in place. The seat votes with a leader's consent, beside all others, or after `peer moved`: see [the manual](../docs/coordinator.md) |
| `stop_strands_pc_on_earlier_release`, `missed_pc_never_takes_up_release`, a PC that missed a call-off | **fixed** | Run. [Leaders announce their release](bugs/stop_strands_pc_on_earlier_release.md). Real packages went from 0.4.0 by a switch, two stops and a full stop |
| `prune_deletes_unreadable_foreign_moment` | **fixed** | Earlier. Run: `BackupRunTest.aMomentThatCannotBeReadIsNotPruned` |
| `backup_trusts_old_chunks` | **fixed** | Earlier. Run: `BackupRunTest.aLargeFolderIsReadOnceInThirtyNights` |
| `restored_snapshot_files_lack_tags` | **fixed** | Earlier. Run: `BackupIT` |
| `recovery_undoes_dark_seats_changes` | **fixed** | Earlier. Run: `SourceChoiceTest` |
| `change_on_too_few_pcs` | **fixed** | Earlier, [for snapshots only](bugs/change_on_too_few_pcs.md). Read: `DurabilityLevelTest` |
| `unnoticed_restore_collects_objects` | **fixed** | Earlier, by tags. Read: `LostHistoriesTest.seatsThatAreAllPutBackToABackupDeleteNoLaterFile` |
| `put_lost_after_prepared_tags` | **not tried** | Read, and it looks real: a prepared tag's number is in the restored history, so the tag isn't foreign |
| `failed_folder_sync_believed` | **not tried** | Read: `LogFile.install` still syncs again with no new rename |
| `three_rotten_copies_after_parity_made_way`, `put_behind_narrow_link_lost_with_building`, `recovery_from_tags_is_silently_short`, `wrong_parity_counts_until_audited`, `keepers_get_unconfirmed_snapshot`, `recovery_brings_back_unmade_commit` | **not tried** | |
| `switch_seed_2866` | **open** | Run. The seed is back and passes, as do 1 to 2,999, but by chance: if all configured peers forget the others, a new client finds no leader until its reminder, every 30 s. It has no `@KnownBug` test yet |
| No seed switches release under jobs and faults | **open** | Run. In a draft, 57 of 60 seeds passed. Three nightly ones mixed both releases' work, probably since `StateNames.of` takes the build's release, which the simulator can't change. It has no `@KnownBug` test yet |
| A backup after `--allow-damaged` trusts the damaged chunk | **fixed** | Earlier. Run: `BackupRunTest.aRestoredClusterTrustsNoChunkThatItHasNotRead` |
| A recovered cluster is refused a restore for a false reason | **fixed** | Read. The message now names a recovery. No test |
| An unfinished restore bars every backup | **fixed** | Run. [A new folder is accepted](bugs/unfinished_restore_bars_every_backup.md) |
| A full share isn't named | **fixed** | Run. [It is](bugs/full_share_is_not_named.md) |
| A prune during a restore passes for damage | **fixed** | Earlier. Read: `OpenBackup.read`. Run for a dropped share: `BackupFaultsTest` |
| A handover rereads a pipe | **fixed** | Earlier. Run: `SwitchIT` |
| `admin recover` doesn't hand over | **fixed** | Earlier. Read: [it does](bugs/dashboard_stays_in_wrong_release.md) |
| `fsck` and a trashed file's lost chunk; `share` inside a snapshot; the expiry in `metrics` after a renewal; `␊` in outputs of 0.3.0; `sync` over files of 0.1.0; `--holder-wait` and a kept base | **not tried** | Read: the metric still goes by the session |
