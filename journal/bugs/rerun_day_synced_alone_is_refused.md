# A day that was exported again and synced alone was refused

**Found by** a model, as tester.

**How it showed.** A subfolder of the day had shrunk from three parts to one. The same source passed when synced from its top.

**Cause.** A date in the stored folder's path alone says nothing of the source, so subfolders were counted. That also caught sources that are a day's own folder.

**Fix.** If the source's real path names the same day, its subfolders are a day's folders.

**Test.** `BareFoldersIT.aDaysOwnFolderMayBeWrittenAgainAndSyncedAlone`. `oneBatchIsNoDayThoughTheStoredFolderHasADate` holds the other side.

**Cost.** A source with no date that is stored under one is still counted, since its subfolders may be branches' shares.
