# Records of a wide table passed for totals

**Found by** a model, as tester of tables, and repeated by another, as fixer. Of 480 random tables with 300 columns of counts under 100, 14 were refused for totals that they didn't have.

**Cause.** In so many columns, a few of any row are sums by chance. Each such column added its evidence, but the row paid only for the number of the others.

**Fix.** `SumMatch` charges for the ways to pick the matching columns, if that is more. Up to three matching columns weigh as before. None of 360 such tables, with the same seeds, is refused now.

**Test.** `MisjudgedTotalsTest.aFewOfHundredsOfColumnsMayAddUpByChance`, which also finds a total of which half the figures are means.

**Cost.** An unlabelled total with four or more sums beside other figures needs a few bits more of evidence.

**Not repeated.** The tester also had false totals in 8 of 130 tables of drifting amounts, but its generator was lost. About 30,000 tables of seven kinds of drift, with up to 30,000 rows, gave two. Both had five rows, and the last was flagged. Such a row, if it adds up by chance, has the bytes of a total with an unknown label.
