# A day that was synced alone vouches for a bare mount point

**Open.** Found by a model, as tester of a change. 0.4.0 has it too.

**How it showed.** One day's folder was synced by itself out of a bare mount point. The next `sync --delete` of the whole source trashed the share's 20 earlier days.

**Cause.** `BareFolders` judges only folders at or below a sync's top, so that day's file passes for one from the share.

**Why it is open.** No fix has been tried. Remembering which folders were mount points would cure it.

**Test.** `WholeDaysIT.aDayThatWasSyncedAloneDoesNotShowThatItsShareIsMounted`, expected to fail.
