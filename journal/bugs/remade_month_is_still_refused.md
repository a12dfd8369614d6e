# A month that is made again smaller is still refused

**Open: there was no time.** No fix was tried.

**Found by** a model, as tester.

**How it showed.** `sync --delete` refuses two uses with no share at all, which 0.4.0 loads. Nothing is lost, and the message names the `--mounted` option to add.

- A branch's only month comes again in one part for three, by `cp -a` or a quick writer. The branch's folder is doubted though it is the very one, and no branch's month is stored.
- A month is made again and synced alone, and a folder in it has shrunk.

**Cause**, from reading. `SourcePlaces.wasRemoved` asks whether the new month's folder has changed since it was made, and a copied one hasn't. And `areOneDay` has no twin for months.

**Test.** `BareFoldersIT.soMayABranchsOnlyMonth`, a known bug, shows the first. The second has no test.
