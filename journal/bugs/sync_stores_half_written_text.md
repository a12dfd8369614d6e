# sync stored half of a row, and half of an undated day

**Found by** a model, on reading the manual's stated limits.

**Cause.** Only compressed and Parquet files had their ends looked at. Files with no date in their paths were committed folder by folder, and none waited for a bad one.

**Fix.** All undated files are one step, as a day is. The earlier rule is `--together folders`.
At first `--part` implied it, since PCs can't share a step, and so the bug stayed there. Now one part takes all undated files, and the others say so.
A last row with no line break must show that it is whole: by a closing quote or brace, or by a last value whose form other rows have, and from which none goes on. Otherwise it needs `--unended`.

These were weighed on paper:

| Rejected | Why |
|---|---|
| Refuse every file with no last line break | Many programs write none |
| Refuse sizes that are whole blocks | A network copy stops anywhere |
| Group undated files by their times | An export runs past midnight, and a copy resets them |

**Test.** `SyncIT.anUndatedDayWaitsForTextThatIsCutShort`, `onePartStoresAllOfAnUndatedDay` and `LastRowTest`.

**Cost.** One bad undated file holds back the others. A last row that ends in free text or a short whole number, with no line break, needs the option. Each new file's last 16 kB are read twice.

**What is left.** Text that is cut between two rows, or within its first, is byte for byte a shorter file. So is one whose last value is cut to the very form of the others.
Only the writer can tell, by writing elsewhere and moving the file in.
