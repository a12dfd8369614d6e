# A word fails on a UNION of numbers and an empty column

**Open.** The fix **failed**.

**Found by** a model, as tester, with [a related bug](namesake_makes_empty_parquet_text_integer.md). 0.4.0 answered.

**How it shows.** Over a `UNION` of numbers and an empty column, `coalesce(code, 'none')` fails with a conversion error. Write `code::VARCHAR`.

**Cause.** The empty column takes the numbers' type, and the word is cast to it.

**What failed.** Making the column text for a word [sorted amounts as text](label_makes_union_text_again.md), so that was undone.

**Test.** `QueryEdgesIT.anEmptyColumnThatMeetsNumbersMayMeetAWord`, a known bug.
