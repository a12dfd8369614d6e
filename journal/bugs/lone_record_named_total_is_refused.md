# A lone record called `Total` is refused (open: the fix gave wrong answers)

**How it shows.** `Shell,120`, `BP,210`, `Total,5` needs `--allow totals`. So does a large amount with no label.

**Why it stays.** A filtered total has the same bytes. Going by sums alone read this file, and [added such totals to the answer](filtered_total_is_added.md).
A refusal costs an option, where a misreading costs the answer. [Totals](../totals.md#sums-alone-were-not-enough) has the figures.

**Test.** `MisjudgedTotalsTest.aFirmOrAKindOfLossThatIsCalledTotalIsData`, expected to fail.
