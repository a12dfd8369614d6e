# `--links skip` stored a file under the link that it skipped

**Found by** a model, as tester of the store.

**How it showed.** With `latest -> v2`, a link in `v2` to a file outside was stored under `latest`, and missing from `v2`.

**Cause.** What lay under a skipped link still competed to be the first path to a file.

**Fix.** `FolderWalk` drops all that is under a skipped folder. It also names exactly what it skipped, where it used to name a link of which part was stored.

**Test.** `AwkwardFilesIT.aSkippedLinkTakesNoFileFromItsFolder`, and 300 random trees in `SourceTest`.

**Cost.** None.
