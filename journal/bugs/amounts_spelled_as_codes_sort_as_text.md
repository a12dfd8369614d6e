# Amounts that all look like codes sort by the alphabet

**Open: a fix is impossible** from the values. **Found by** a model, as fixer.

**How it shows.** `max`, `<` and `ORDER BY` go by the alphabet, with no warning, on a column whose values are all of one of these kinds. Release 0.4.0 does the same.

| Meant as amounts or months | The same bytes as |
|---|---|
| `EUR950`, with no cents on any | Policy numbers, such as `PEN950` |
| `+1` to `+1999`, or `+1234567` | Dialling codes, offsets from UTC and telephone numbers |
| `9CR` and `80DR`, with at most two digits | Body styles and sizes, such as `2DR` and `20Ft` |
| `Jan-24` or `950CR` among a majority of codes, such as `Q1-24` | Claim numbers and postcodes, of which a few look so by chance |

**Why no fix is possible.** A file doesn't say which reading is meant, and the alphabet is the right order for the codes. Reading them as numbers would lose a part of a code. Refusing both readings was built for the last three rows, and it stopped queries on ordinary [body styles, dialling codes](door_counts_taken_for_amounts.md) and [claim numbers](claim_numbers_taken_for_dates.md). For the first row it would do so to policy numbers.

**What a user can do.** Give the column a type with `--types`, or cut off the letters in the query: see [the manual](../../docs/types.md#ambiguous-columns).

**Test.** `TypesTest.amountsThatAllLookLikeCodesAreNotSortedAsText`, a `@KnownBug`.
