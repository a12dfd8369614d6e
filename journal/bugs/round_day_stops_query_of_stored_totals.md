# A round day stopped queries of stored totals

**Found by** a model, testing as a user.

**How it showed.** A folder of daily sums was refused once one day's amounts had no cents.

**Cause.** DECIMAL(38,0) has no range in an answer, so it was taken to use all 38 digits.

**Fix.** Only known digits can overflow the join. A value that really doesn't fit fails its query. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `QueryTablesTest`
