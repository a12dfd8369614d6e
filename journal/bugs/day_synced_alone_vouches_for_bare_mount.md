# A day that was synced alone vouched for a bare mount point

**Found by** a model, as tester of a change. 0.4.0 has it too.

**How it showed.** One day's folder was synced by itself out of a bare mount point. The next `sync --delete` of the whole source trashed the share's 20 earlier days.

**Cause.** `BareFolders` judges only folders at or below a sync's top, so that day's file passed for one from the share.

**Fix.** The share's files [remember their mount point](../bare-folders.md). And each stamp says how far below its sync's top the file lay, so it is a witness only for folders which that sync judged.

**Tests.** `MountPointsIT.nothingThatIsWrittenIntoAMountPointStandsForItsShare` and `BareFoldersIT.aDayThatWasSyncedAloneDoesNotShowThatItsShareIsMounted`.

**Cost.** If every day is synced alone, a `--delete` of the whole source that removes more days than it keeps needs `--mounted`.
