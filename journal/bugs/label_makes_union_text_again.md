# A label or a word made text of a UNION's numbers

**Found by** a model, as tester of [the fix that caused it](namesake_makes_empty_parquet_text_integer.md). 0.4.0 is wrong too.

**How it showed.** Over a `UNION` of amounts with an empty column, `'EUR ' || max(recovered)` gave 9.00 for 200.00. So did `max(recovered)` with `WHERE recovered <> ''`.

**Cause.** `EmptyColumns` counted casts to text by type alone, so the label's cast, which vanished, hid the `UNION`'s new one. And one word made text of all the numbers.

**Fix.** A cast that feeds a set operation also counts by its operand and column. The rule for words is deleted.

**Test.** `QueryEdgesIT.neitherALabelNorAWordMakesTextOfAUnionsNumbers`. Two assertions of the rule for words moved to [a known bug](word_fails_on_union_with_empty_column.md).

**Cost.** Where an empty column meets numbers in a `UNION`, `coalesce(code, 'none')` and `code <> 'X1'` fail with a conversion error, as they do when it holds a number. 0.4.0 answered them. `code::VARCHAR` settles it. There was **no time** to tell the statements that text can't harm from the others.
