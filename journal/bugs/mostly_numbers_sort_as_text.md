# A column of mostly signed amounts was sorted as text

**Found by** a model, as a tester.

**How it showed.** Beside `+950` and `-120`, a quarter of `closed` made it plain text, and the least amount was `+100`.

**Cause.** `+950` and `EUR950` had no weight, so few words outweighed the other numbers.

**Fix.** They weigh as numbers. A file from 0.6.0 for which that can matter is judged again at its first query. See [texts against numbers](../text-against-numbers.md#codes-files-and-unions).

**Test.** `TypeLawsTest.aColumnIsInDoubtUnlessTextsOutnumberItsNumbersAndDates`.

**Cost.** Such a file is read once more, and its chunks are then skipped less. A query that waits on the cluster refuses to sort the column until then.
