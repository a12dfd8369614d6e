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
| A backup after `--allow-damaged` trusts the damaged chunk | **fixed** | Earlier. Run: `BackupRunTest.aRestoredClusterTrustsNoChunkThatItHasNotRead` |
| A recovered cluster is refused a restore for a false reason | **fixed** | Read. The message now names a recovery. No test |
| An unfinished restore bars every backup | **fixed** | Run. [A new folder is accepted](bugs/unfinished_restore_bars_every_backup.md) |
| A full share isn't named | **fixed** | Run. [It is](bugs/full_share_is_not_named.md) |
| A prune during a restore passes for damage | **fixed** | Earlier. Read: `OpenBackup.read`. Run for a dropped share: `BackupFaultsTest` |
| A handover rereads a pipe | **fixed** | Earlier. Run: `SwitchIT` |
| `admin recover` doesn't hand over | **fixed** | Earlier. Read: [it does](bugs/dashboard_stays_in_wrong_release.md) |
| `put_lost_after_prepared_tags` | **fixed** | Run, in the simulator. [It lost an acknowledged put](bugs/put_lost_after_prepared_tags.md) |
| `failed_folder_sync_believed` | **fixed** | Run, with a sync that is made to fail. [The log is renamed again](bugs/failed_folder_sync_believed.md) |
| `switch_seed_2866` | **fixed** | Run. [Configured peers are reminded sooner](bugs/switch_seed_2866.md) |
| No seed switches release under jobs and faults | **fixed** | Run: `SeedsTest.thePromisesHoldThroughASwitchOfRelease`, 60 seeds. Three failed in a draft, where kept states took the build's release. In a real process that is the leader's |
| `three_rotten_copies_after_parity_made_way` | **no bug** | Read. All three holders' copies are lost before repair, which is [the promise's limit](../docs/promises.md). [The manual](../docs/store.md) says that full disks leave three copies |
| `put_behind_narrow_link_lost_with_building` | **no bug** | Read. Likewise all three holders are lost. [The manual](../docs/places.md) has the time, and `fsck` counts such chunks |
| `wrong_parity_counts_until_audited` | **no bug** | Read. Parity never takes the place of one of the three copies, and a rebuild from wrong parity fails its checks. See [the promise's limit](../docs/promises.md) |
| `recovery_from_tags_is_silently_short` | **no fix possible** | Read. With no catalogue and none of a put's tags, the disks are those of an office that never had it. See [the manual](../docs/recovery.md) |
| `recovery_brings_back_unmade_commit` | **no fix possible** | Read. The disks just before a commit are those just after it. It is named as uncertain: see [the manual](../docs/recovery.md) |
| `keepers_get_unconfirmed_snapshot` | **no fix possible** | Read. With no agreement and no majority, nothing shows whose state is right. The wait grows with the snapshot, and a copy that can be continued stays. See [the manual](../docs/bad-memory.md) |
| A recovery takes a keeper's old copy with only a warning | **no bug** | Read. `SourceChoice` refuses while a PC that may have a better one is silent. Otherwise it is the best that is left: see [the manual](../docs/recovery.md) |
| The log of a seat that was off at a switch can't serve a recovery | **fixed** | Earlier. Read: [the converter replays it](bugs/keepers_copies_useless_after_switch.md) |
| A failed job's alert clears after 500 later jobs | **fixed** | Run. [It is remembered](bugs/deadline_failure_is_forgotten.md) |
| `fsck` and a trashed file's lost chunk | **no bug** | Read. It counts the copies of files that have names, as [the manual](../docs/commands.md) now says |
| `--holder-wait` and a kept base | **fixed** | Earlier. Read: `BaseReach.lost` |
| `sync` over files of 0.1.0 stores them again | **only slow** | Read. They have no checksums to compare. It happens once |
| `␊` in outputs of 0.3.0 | **no fix possible** | Read. The stored bytes don't say whether the sign was real. Such jobs must be run again: see [the changelog](../CHANGELOG.md) |
| `put --replace` skips the first file of an old shared object | **fixed** | By another fix. [It is stored again](bugs/replace_skips_first_file_of_old_pack.md) |
| A drain doesn't count unnamed objects' tags | **fixed** | Run. [It does](bugs/drain_gives_up_last_tag.md), under a new leader too |
| An unreadable `inherited` fails every backup | **fixed** | Run. [It counts as damaged](bugs/unreadable_inherited_note_fails_backup.md) |
| A damaged header of 0.4.0 stops the first `--prune` | **no fix possible** | Read. With no checksum it can't be told from another cluster's moment. The refusal names the file, and changes nothing |
| A stray backup under a bare mount point becomes known | **no fix possible** | Read. On a profile's first night, a folder with this cluster's moments looks just like the share |
| `share` inside a snapshot says that the folder doesn't exist | **fixed** | Run. [The page](bugs/share_inside_snapshot_finds_nothing.md) |
| `metrics` gives the old expiry after a renewal | **fixed** | Run, with the fix only. [The page](bugs/metrics_keep_old_expiry.md) |
| A large restore may fill the leader's heap | **fixed** | Run, on a modelled log. [Its parts are weighed](bugs/restores_parts_fill_the_log.md) |
| A restore that is killed while it awaits its tags | **no bug** | Read. Its files have their names, and the leader's sweep writes the tags with no client. A repeat is refused, as after any restore that has ended: see [the manual](../docs/backup.md#restore) |
| A recovery from a copy made in mid-restore | **open** | Run, in the simulator. `RestorationTest.itCanBeRunAgainAfterARecoveryFromACopyOfItsMiddle`; [the page](bugs/restore_stuck_after_recovery_from_its_middle.md) |
