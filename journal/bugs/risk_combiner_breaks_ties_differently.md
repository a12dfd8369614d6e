# The risk job gave two answers for a restated transaction

**Found by** a model, as tester of nightly use.

**How it showed.** Two rows of a claim had the same date and id. The incremental run took one reserve, 8,000,000, and the full run the other, 500,000.

**Cause.** A tie was left to the order of the shuffle, which goes on by the amount paid. Folding puts a claim's sum there, and so changes the order.

**Fix.** The larger reserve wins a tie, in the combiner and the reducer. The Python job already did that. The demo's check, `bench/RiskDigest.java` and the SQL oracle now do too.

**Test.** `RiskJobTest.restatedTransactionsGiveOneAnswerHoweverTheyAreFolded`: all three cases fail without the fix.

**Cost.** One more comparison on a tie. The oracle's SQL now takes the maximum of a struct, so DuckDB's times in the benchmarks are of the earlier query. The Spark and Hadoop rivals are unchanged: generated claims have no ties.
