# A table of months stopped loading when one shrank

**Found by** a model, as tester.

**How it showed.** Spark wrote `year=2026/month=3` again, smaller or empty. From then on `sync --delete` stored no month. 0.4.0 stores them.

**Cause.** A month's folder passed only for files of its own days, and these have no day.

**Fix.** That condition is deleted.

**Test.** `BareFoldersIT.aMonthWithNoDaysMayBeWrittenAgainSmaller`.

**Cost.** Months that 0.4.0 stored are [still doubted](upgraded_month_share_is_trashed.md).
