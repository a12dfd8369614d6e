# A branch that retention emptied stopped every day

**Found by** a model, as tester.

**How it showed.** In `BRANCH/DAY/c.csv`, retention removed a quiet branch's last days. No branch's new day was stored after that. 0.4.0 stores them.

**Cause.** A file remembered only its own folder, which had gone with it.

**Fix.** It remembers [the two folders that outlast its day](../bare-folders.md) instead.

**Test.** `BareFoldersIT.soMayAQuietBranchOrAYearThatHadThemInDatedFolders`.

**Cost.** Each digest has 15 bits, so a swapped folder may match by chance. Mount points don't rest on them. A branch whose files came from 0.4.0, or from syncs of single days, needs `--mounted` once, since an absent share looks the same.
