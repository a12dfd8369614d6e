# The first release's commands got only the first page

**Found by** a model, as tester of upgrades.

**How it showed.** Of 12,000 files, `get` fetched 5,000 and a job read 10,000, with exit status 0.

**Cause.** Requests didn't say which release sent them, and that release ignores `more`.

**Fix.** See [two releases in one office](../two-releases.md). A request names the level that its sender knows. One that names none is refused at level 2, and at level 1 wherever its answer has a second page.

**Test.** `AnswersTest.aClientFromBeforeThisLevelIsToldWhatToInstall`. The refusal of a second page at level 1 has no test of its own.

**Cost.** Analysts' PCs must be upgraded with the office. During a rollout the second release's commands are refused long listings too, since nothing tells them from the first's.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
