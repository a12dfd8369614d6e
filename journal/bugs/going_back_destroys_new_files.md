# Going back to the first release destroyed newer files

**Found by** a model, as tester of upgrades.

**How it showed.** The first release started on an upgraded folder, took every newer object for damaged, and deleted it.

**Cause.** Objects went to version 2, but the folder's label, which that release does check, stayed at 1.

**Fix.** See [two releases in one office](../two-releases.md). The label rises at the first start, unless the folder already holds objects of version 2; then it rises with the feature level.

**Test.** `RestartTest.noEarlierReleaseMayStartOnAFolderThatItWouldDamage` and `aPcMayGoBackOneReleaseUntilTheOfficeHasMovedOn`.

**Cost.** A PC that holds nothing that the second release wrote can't go back to it.

**On the way.** Nothing can keep the first release off a folder that the second may still open, since both check the same label.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the second test has gone.
