# A doubted month or year held back the wrong days

**Found by** a model, as tester of a change. [A fix](retention_leftover_folder_stops_nightly_sync.md) caused it, and no release has it.

**How it showed.** In a month that looked unmounted, `sync --delete` stored a day's new file and kept its old one, so sums doubled. While one branch's year was away, new days were stored with the other branches' rows alone. In both, files with no date stayed stale.

**Cause.** The folder's fault was filed under its own day, and a month or a year has none.

**Fix.** It holds back each day that it has or had files of, and all days that its path names: `NamedDays`. If it lacks any other day, it holds back every one.

**Tests.** `MountPointsIT.aMonthThatIsAwayKeepsItsDaysAsTheyWere`, `BareFoldersIT.aDoubtedYearHoldsBackItsDaysAndNothingElse`.

**Cost.** None known.
