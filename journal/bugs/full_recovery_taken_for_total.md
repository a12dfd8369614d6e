# A full recovery, and layers that double, were refused as totals

**Found by** a model, comparing with 0.3.0, which read them.

**Cause.** Each really is the sum of the rows above it, and an exact sum outweighed everything else about its row.

**Fix.** [A sum is no total if its row says as much as a record, or continues a doubling](../totals.md#sums-alone-were-not-enough).

**Test.** `MisjudgedTotalsTest.aFullRecoveryIsData` and `layersThatDoubleAreData`.

**Cost.** A total with an unknown word is missed if it also fills every other column of text. A recovery in a table of just a kind and an amount is still refused.
