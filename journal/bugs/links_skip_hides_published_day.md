# `--links skip` left a day only under a hidden name

**Found by** a model, as tester of the clients.

**How it showed.** With `2026-05-02 -> _versions/a`, the advised option dropped the link, and no job read the day.

**Cause.** The real path always won, though it was hidden.

**Fix.** A link repeats only what a job would read under another name.

**Test.** `WholeDaysIT.aDayThatIsALinkIntoAHiddenFolderIsReadOnce`.

**Cost.** Such files are stored twice.
