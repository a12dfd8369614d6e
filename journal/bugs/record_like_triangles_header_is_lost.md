# A first record passed for a triangle's header

**Found by** a model, as reviewer.

**How it showed.** `unknown,1000,2500` above `17,1200,2600` was taken for a header.

**Cause.** Figures in order were labels, whatever stood beneath them. The same lost a cumulative record of five figures, and one of two years.

**Fix.** They are labels only if one is unlike its column: under half the least value, over twice the greatest, or a year above other figures. Even steps still prove it, unless a record has them too.

**Test.** `GuessedTypesIT.aFirstRecordThatCouldHeadATriangleIsNotLost`, and `HeadersTest.aSeriesLikeThoseBeneathItIsNoSureHeader` and `ordinaryHeadersPass`.

**Cost.** `origin,12,24` above counts of about that size needed `--has-header`, [until the rule was narrowed](triangle_of_counts_needs_has_header.md).
