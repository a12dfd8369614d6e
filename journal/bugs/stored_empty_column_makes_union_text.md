# An empty column took a wrong type, or lost its lack of one

**Found by** a model, as tester of the latest fixes, in three forms.

| How it showed | Cause |
|---|---|
| A month with no recoveries was stored by a query, or fetched as Parquet. In a `UNION` with another month, `max(rec)` was 9.00 for 200.00, as in 0.4.0 | Such a copy must have a type, and has text |
| A `UNION` of months with no notes stored them as `INTEGER`, so `coalesce(note, '007')` was 7 | [The last fix](union_with_empty_column_sorts_by_alphabet.md) made bare NULLs of all empty columns at once |
| `year(closed), sum(rec)` of an empty day was refused, or failed | They were all NULLs or all dates, never a mix |

**Fix.** Text that is all NULL counts as having no type. A stored answer doesn't know that of itself, so before a `UNION` it is read once if another table has a typed column of that name (`OddAnswers`).
`EmptyColumns` then chooses for each column. It is a date if a function takes it as one but not as a bare NULL. It is text if the statement still binds, with no more casts to text. Otherwise it is a bare NULL.

**Test.** `QueryEdgesIT.norDoesOneThatWasStoredOrFetched` and `eachColumnWithNoValuesTakesTheTypeThatItsUseNeeds`.

**Cost.** That reading, which a user who may not write the answer pays at each query. A statement whose empty columns can't all be text is bound a few times more for each one that can't. Neither was timed.

A typed column of [another name](renamed_empty_answer_makes_union_text.md) was fixed later.
