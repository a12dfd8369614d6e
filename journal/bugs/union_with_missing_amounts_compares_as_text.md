# A UNION with a month of `NA` compared amounts as text

**Found by** a model, as a tester.

**How it showed.** The greatest of 8, 30 and 200 was 8.

**Cause.** Neither side had a doubt, and DuckDB cast the numbers to text.

**Fix.** Numbers or dates that a set operation makes text of are in doubt, unless they only meet constants. See [texts against numbers](../text-against-numbers.md#codes-files-and-unions).

**Test.** `QueryTablesTest.numbersThatAUnionMakesTextOfAreInDoubt`.

**Cost.** Such a union can't be sorted or stored without a cast. One that casts for itself is planned once more.
