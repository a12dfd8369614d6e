# A large claim was taken for a total

**Found by** a model, as tester of release 0.3.0.

**How it showed.** A file of ages and heavy-tailed amounts was refused, at a row with no age. So was TPC-DS's `web_sales`. The advice dropped the claim.

**Cause.** A row with no first value was a total if it reached the sum of the file's first 63 rows. In a long file some row does.

**Fix.** The put [finds the rows that really are sums](../totals.md).

**Test.** `TotalsTest.aLargeClaimWithNoFirstValueIsData`, which also shows the refusal when the file has no verdict.

**Cost.** A file that an earlier release stored keeps the old rule, until it is removed and put again or read with `--allow totals`.
