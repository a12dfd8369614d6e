# Rights, purges and leaks: what became of each lead

A model, as fixer, kept this list. "Run" and "Read" say what a row rests on.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| An administrator's snapshot opens a guest's output | fixed | Run, on real peers too. [The page](bugs/admins_snapshot_opens_private_output.md) |
| `unshare` of a part that was shared by name | fixed | Run, on real peers too. [The page](bugs/unshare_of_shared_part_does_not_close_it.md) |
| `put --replace` takes back a given part | fixed | Run, on real peers too. [The page](bugs/replace_takes_back_given_part.md) |
| A restore opens a missing part | fixed | Run, on real peers too. [The page](bugs/restore_wipes_closure_of_missing_part.md) |
| A guest's output stops the owner's loads | fixed | Run, on real peers too. [The page](bugs/guests_output_stops_owners_sync.md) |
| A kept state gives a removed folder back | fixed | Run, on real peers too. [The page](bugs/state_gives_removed_folder_back.md) |
| A purge ends the retry of a job on a snapshot | fixed | Run, on real peers too. [The page](bugs/purge_ends_retry_of_job_on_snapshot.md) |
| A missing part loses its grants and its owner | fixed | Run, on real peers too. [The page](bugs/missing_part_loses_grants_and_owner.md) |
| A put in place of a private output opens it, or keeps its limits | fixed | Run, on real peers too. It keeps them. [The page](bugs/replace_opens_guests_output.md) |
| A missing part's grant escapes `unshare` | fixed | Run, on real peers too. [The page](bugs/missing_part_loses_grants_and_owner.md) |
| A restore under a new name escapes `unshare` | fixed | Run, on real peers too. [The page](bugs/restore_under_new_name_escapes_unshare.md) |
| An owner is shut out of a snapshot for good | fixed | Run, on real peers too. [The page](bugs/admins_snapshot_shuts_owner_out_for_good.md) |
| A recovery opens a snapshot's private output | fixed | Run, on real peers too. [The page](bugs/recovered_snapshot_opens_private_output.md) |
| A failed job's code fills a quota | fixed | Run, on real peers. [The page](bugs/failed_jobs_code_fills_quota.md) |
| A single file's grants end if one load lacks it | no bug | Read. The file was removed, and [the manual](../docs/sharing.md#folders) says that its grants end. Keeping grants for absent names [was built, and leaked](bugs/missing_part_loses_grants_and_owner.md) |
| A writer's put goes to a guest who was shut out | fixed | Run, on real peers too. [The page](bugs/writers_put_goes_to_removed_guest.md) |
| A missing part's empty folder refuses sound work | open | Run, on real peers too. Fixed but for a closed part with a shared folder within it: `AbsentPartsTest.norDoesOneThatHasASharedFolderWithinIt`, and [the page](bugs/leftover_folder_refuses_sound_work.md) |
| A read-only file comes back writable | fixed | Run, on real peers too. [The page](bugs/read_only_file_returns_writable.md) |
| An administrator's share of a snapshot cannot be undone | fixed | Run, on real peers too. [The page](bugs/admins_share_of_snapshot_cannot_be_undone.md) |
| One writer's output stops another's `put --replace` | no bug | Run. The put would remove what its user may not read, and the refusal names it. A sync and the owner's put pass: `ClosuresTest.aWriterWhoseReplacementWouldRemoveAnothersOutputIsToldOfIt` |
| A restored old version misleads `unshare` | fixed | Run. [The page](bugs/look_at_old_version_misleads_unshare.md) |
| An administrator's correction opens a guest's output | fixed | Run. [The page](bugs/admins_correction_opens_guests_output.md) |
| A lowered right comes back from the trash | fixed | Run, on real peers too. [The page](bugs/lowered_right_returns_from_trash.md) |
| The trash of a renamed folder comes back open | fixed | Run, on real peers too. [The page](bugs/trash_of_renamed_folder_comes_back_open.md) |
| A closed folder is moved above a running job | fixed | Run. [The page](bugs/moved_folder_opens_running_jobs_output.md) |
| The trash tells a version's user by `_SUCCESS` | fixed | Run. [The page](bugs/writers_marker_pushes_owners_output_out_of_trash.md) |
| A recovery makes a guest's output a place of his own | fixed | Run, as far as the tags. [The page](bugs/recovered_guest_output_becomes_a_place.md) |
| Tags lack the trash's closures and snapshots' limits | fixed | Run, as far as the tags. [The page](bugs/recovered_trash_loses_its_limits.md) |
| Two syncs mix a folder under `--together folders` | no bug | Read. Such a step isn't whole even with one sync, and [the manual](../docs/sync.md#a-day-is-whole) offers it for loads that no job reads |
| Colliding marks cost an answer | no bug | Read. An answer that knows its sources goes by those, exactly (`Purges.reads`). A collision costs an ended job's messages |
| Small files of 0.4.0 share a key | open | Run. `HandedOutKeysTest.norDoesThatOfOneThatAnEarlierReleaseStored`; [the options](bugs/small_files_share_a_key.md) |
| `put --replace` skips the first file of such a pack | fixed | Run, after a real upgrade. [The page](bugs/replace_skips_first_file_of_old_pack.md) |
| One key for a whole put | fixed | Earlier. Run: `HandedOutKeysTest` |
| A refusal names a private output | fixed | Earlier. Run: `WritersTest.aRefusalNamesNoPrivateOutputOfARunningJob`. Its twin now: [the page](bugs/job_status_names_pending_output.md) |
| A shipped copy fills a quota | fixed | Run, with the fix only. [The page](bugs/idle_job_code_fills_quota.md) |
| A writer's `trash empty` frees nothing | no bug | Run, with the new notice only. The trash is the owner's guard. [The page](bugs/writers_trash_empty_frees_nothing.md) |
| Data from 0.3.0 stays open in a private folder | fixed | Run. [The page](bugs/upgraded_file_stays_open_in_private_folder.md) |
| The peer follows a job's links elsewhere | fixed | Earlier. Read: [the page](bugs/confined_jobs_link_makes_peer_delete_copies.md) |
| `/proc` is open to jobs | open | Run. [The page](bugs/confined_job_sees_anothers_command.md) |
| Recovered folders stay common | fixed | Earlier. Run: `ClosuresTest.aFolderThatARecoveryMadeIsNotCommonOnceItIsMovedBack` |
| An unlisted user has no default quota | no bug | Read. After a recovery it may be an administrator or the nightly account, whose job the limit would end. [The manual](../docs/quotas.md#the-default) |
| `purge_misses_old_job_after_clock_step` | fixed | Run. [The page](bugs/purge_misses_old_job_after_clock_step.md) |
| `job_can_run_seat_key_command` | fixed | Earlier. Read: [the page](bugs/job_prints_seat_key.md) |
| `confined_job_can_chmod` | fixed | Earlier, where there are user namespaces; elsewhere the peer restores the modes. Read: [the page](bugs/confined_job_makes_copies_unreadable.md) |
| `confined_job_can_signal_peer` | no fix possible | Read. Landlock has no rule for signals before Linux 6.12, and jobs have the peer's account. [The manual](../docs/security.md#what-is-not-protected) says so again |
| `seat_log_in_clear` | no fix possible | Read. A key on the same disk protects nothing, so only the site can give one. [The manual](../docs/stolen-pc.md) |
| `unconfined_job_reads_pc_key`, `peers_are_believed`, `requests_not_rationed`, `disks_show_shipped_files` | no bug | Read. They are the bounds of whom an office trusts, in [the manual](../docs/security.md#what-is-not-protected) and [its page on theft](../docs/stolen-pc.md#3-judge-what-the-thief-can-read). No cure was tried |
| `old_data_world_readable` | no bug | Read. Closing it at an upgrade would stop every reader. [One command closes it](../docs/upgrades.md#data-from-earlier-releases) |
| `purge_leaves_traces` | no bug | Read. Outputs, snapshots and backups are other files, and a PC that is off can't delete. [The list](../docs/commands.md#rm-and-trash) |
| `recovery_undoes_unshare` | no fix possible | Read. With every catalogue lost, only tags remain, and one on an absent PC can't be rewritten first. [The manual](../docs/recovery.md#files-that-the-catalogue-lost) |
| `revocation_is_incomplete` | no fix possible | Read. A PC or client can't act on what it hasn't heard. Running jobs are left to `job cancel`. [The manual](../docs/security.md#revocation) |
| `reused_name_inherits_rights` | no bug | Read. It is how a lost or expired profile is replaced. [The manual](../docs/running-an-office.md) |
| `recovery_leaves_unlisted_users`, `exposure_answer_incomplete` | no fix possible | Read. The record is lost, or never had the disk's image. [Revoking them](../docs/security.md#what-is-not-protected), and [what the answer omits](../docs/stolen-pc.md#3-judge-what-the-thief-can-read) |
| `default_quota_ends_job` | fixed | Earlier. Run: `QuotaKeeperTest` |
| `FolderMerge.place` checks each whole path | fixed | Earlier. Run: `LargePutsTest.aSyncIntoAStoredFolderCostsLittleMoreThanIntoANewOne`, `ManyNamesTest` |
| Notices are made inside `apply` | no bug | Read. They only read the tree, by the walks that the change itself makes, and no input is known that makes them throw. A purge's notice also walks each snapshot once, which is only slow |
| A new leader cuts all queries in one turn | only slow | Run. A draft that spread the cuts by their budget still did nine tenths of the work in one turn, and was dropped |
| `JobInput.fileStarts` has no checksum | fixed | Run, with the fix only. [The page](bugs/damaged_split_table_goes_unseen.md) |
| `Inode.revise` changes a verdict under running jobs | no bug | Read. A verdict can refuse a row but never changes one, and [the submit now applies the new rules first](bugs/old_verdict_hides_total.md) |
| Jobs on over 4 GB of 0.4.0's files go by its totals | open | Run, after a real upgrade. Fixed but for a subtotal that is smaller than a record beside it: `SpanningTotalsTest.norIsASubtotalThatIsSmallerThanARecord`, and [the page](bugs/old_verdict_hides_total.md) |
| `Peer.close` stops no attempt | no bug | Read. It kills the workers, and closes the loop and the transport, so no attempt can report. A real peer ends with its process; only the rehearsal that warms the start-up cache, a founding peer and tests call it |
| Two spellings of an output and its state | fixed | Run. [The page](bugs/state_and_output_spelt_two_ways.md) |
| Long listings push each other out | fixed | Run. [The page](bugs/long_listings_push_each_other_out.md) |
| A snapshot's name makes a path too long | fixed | Run. [The page](bugs/snapshots_name_makes_path_too_long.md) |
