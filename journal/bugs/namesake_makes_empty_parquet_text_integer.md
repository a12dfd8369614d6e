# An empty text column lost its type to a namesake

**Found by** a model, as tester of [the fix that caused it](stored_empty_column_makes_union_text.md). 0.4.0 was right.

**How it showed.** A Parquet file's `code`, all NULL, was stored as `INTEGER` by a `UNION` that only joined a table with an integer `code`, so `coalesce(code, '007')` was 7. Where the two did meet, `coalesce(code, 'none')` failed.

**Cause.** To save plans, `EmptyColumns` never tried as text a column with a typed namesake. And it didn't see that a word would be cast to a number.

**Fix.** Every empty column is tried as text. Making it text for a word was [undone](label_makes_union_text_again.md): where the two meet, `coalesce(code, 'none')` still fails.

**Test.** `QueryEdgesIT.anEmptyColumnStaysTextBesideANamesake`.

**Cost.** About two more bindings for each empty column that does meet its namesake, so a `UNION` of wide, sparse tables is slower to plan. With 100 such columns a query took 5.5 s, against 1.4 s with none (one run, on busy cores).
