# Some sound columns are in doubt

**Found by** a model, as tester of the latest fixes. Release 0.4.0 handled each of these rightly.

| The column | Is refused for | It has the form of |
|---|---|---|
| House numbers `12`, `12a`, `7` | `get --table` to Parquet | Amounts with a footnote's mark. As strings, pandas would sort them by the alphabet, whatever the footer said |
| Labels `Full`, `50%`, `Basic` | `ORDER BY` | Rates beside `Nil` and `Unknown`, whose `max` would be a word |
| Dates `2024/01/15`, `3000/01/01` | `min` | The accounts `2000/01/15` and `3000/01/01`, which would be respelled as dates |

**Still open: a fix is impossible** from the values, since each pair differs only in meaning. Guessing gives [the wrong answers](percentages_sort_as_text.md) that the doubts were made for. `--types` settles each.

**What was mended.** The refusal of the dates named only `--null`, and `--types` for text. It now names `--date-format` too: `TwoReadingsTest.theDoubtOfAFarOpenEndNamesItsCure`.

**In 0.6.0** [texts that outnumber the numbers](../text-against-numbers.md) lift the doubt, which cures the labels. House numbers rightly stay unsortable. That a query can't even store them is still a known bug, in `QueryTablesTest`.
