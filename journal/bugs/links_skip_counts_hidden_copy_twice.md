# `--links skip` followed a link to a backup

**Found by** a model, as tester of the clients.

**How it showed.** With `yesterday -> .snapshot/nightly.0`, a total of 100 became 200. Of `current` and `day=DATE` links to one hidden folder, `current` won.

**Cause.** [An earlier fix](links_skip_hides_published_day.md) followed every link into a hidden folder.

**Fix.** It is followed unasked only if its own path has a date. Any other is refused, with the true reason, or skipped, as 0.4.0 did. Of several links to one place, also outside the source, a dated one is kept and a hidden one comes last. `sync` names the links that it skips.

**Test.** `WholeDaysIT.aLinkWithNoDateIntoAHiddenFolderIsARepeat`, `aLinkToASnapshotIsSkippedAndNamed` and `SourceTest.ofSeveralLinksToOneFolderTheDatedOneIsKept`, which failed before.

**Cost.** Data that is published only by an undated link needs `--links follow`. A dated link to a hidden backup is still followed.
