# `Prior year` passed for a header

**Found by** a model, as tester of the fixes. Files with no header lost the records `<1 year,0.0041,0.0035` and `100231,no,523.10`.

**Cause.** [The fix for triangles](triangle_of_counts_needs_has_header.md) took any name that ends as a key's does for proof, whatever the figures beside it. It also took a flag of 1 and 2 for a column that counts rows.

**Fix.** The name must be one word, the figures must be multiples or a lone 1, and the column's values must all differ.

**Test.** Five cases of `HeadersTest.aSeriesLikeThoseBeneathItIsNoSureHeader`.

**Cost.** `Accident year,12,24` above counts of that size needs `--has-header`.
