# Codes are in doubt because some look like amounts or weeks

**Settled in 0.6.0** by [weighing](../text-against-numbers.md): the codes are sound, and the claim numbers stay in doubt. The rest is as it stood before. Found by a model, as tester of the fix that caused it. Release 0.4.0 answers rightly.

**How it showed.** One `CAD1.01` among 180 codes like `GEN1.01` made `min`, `max` and `sql --output` refuse the column. So did the claim numbers `1/2025` to `90/2025`. The refusal names its cure, `--types`.

**Cause.** `UntypedSpellings.traitByLetters` takes a currency's letters before a decimal for an amount, which no number of other codes outweighs. And `1/2025` to `53/2025` may be months or weeks, which are the majority until claim 106.

**Not built.** Let a majority of other codes outweigh such an amount. The first 53 claim numbers [differ from weeks only in meaning](sound_column_is_in_doubt.md).

**Test.** `TwoReadingsTest.norAreCodesOfWhichSomeLookLikeAmountsOrWeeks`, expected to fail.
