# A long chain of ORs crashed the command

**Found by** a model, as a tester of SQL.

**How it showed.** 5,000 pairs of keys ended it with a segmentation fault.

**Cause.** DuckDB's `expression_rewriter` makes two trees of such a chain, each as deep as the chain is long.

**Fix.** `LongChoices` gives it groups of 50 behind a cast.

**Test.** `LongStatementsTest.thousandsOfConditionsAreAnswered`.

**Cost.** Over 200 such terms skip no chunks, and give a join no key.
