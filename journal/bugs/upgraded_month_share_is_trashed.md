# A month on an absent share was trashed after an upgrade

**Found by** a model, as tester.

**How it showed.** 0.4.0 had loaded `2026/04` from a share. With its mount point empty, `sync --delete` trashed the month. So it did where the point stays a mount, as in a container.

**Cause.** Any month's folder passed by its name, on the argument that a real share is remembered. Files from 0.4.0 remember nothing.

**Fix.** A month passes by name only if its missing files have places and it is no mount point now.

**Test.** `BareFoldersIT.anEmptyMonthIsDoubtedIfNoSyncSawWhereItsFilesLay` and `MountPointsIT.aMonthThatIsStillAMountPointMayHaveLostItsShare`.

**Cost.** A month from 0.4.0 that retention empties looks the same, so it needs `--mounted`, unless a sync with `--verify` came first. Other months' days are stored meanwhile, but a table with no days waits whole. A day's folder from 0.4.0 still passes by name.
