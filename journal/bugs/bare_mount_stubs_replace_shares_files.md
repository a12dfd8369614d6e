# Stubs in a bare mount point replaced the share's files

**Found by** a model, as tester.

**How it showed.** An export appends to fixed names. One night its share was away, and `sync` stored 5 rows over 1,001 and succeeded, with or without `--delete`.

**Cause.** Only missing files cast doubt on [a former mount point](../bare-folders.md).

**Fix.** There, a file that would be replaced is lost too. Without `--delete` it is a bad file, so `--mounted` no longer needs `--delete`.

**Test.** `MountPointsIT.norDoesItReplaceTheSharesFiles`. `nothingThatIsWrittenIntoAMountPointStandsForItsShare` let a plain sync replace such a file, and now requires a refusal.

**Cost.** A share that is copied to a plain folder needs `--mounted` once, even if no byte differs. Every listing now looks at the folders of files that came from a mount. That has not been timed.
