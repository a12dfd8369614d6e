# A total that didn't add up was read as a record

**Seen:** 446 generated tables went through `put` and `get --table`, under 0.3.0 and under [the search for sums](../totals.md). Of 258 with a labelled total that 0.3.0 refused, 75 were now read without a word.
They had a spreadsheet's total under a filter, a total whose range missed the last row, the grand total of a longer list, a total above signed amounts, or terms that were rounded too far.

**Cause:** a label was only ever further evidence for a sum. These totals are sums of something that the file doesn't show.

**Fix:** `OuterRow` takes a first or last row for a total if its label is a word for one, no other row has that label, and it has no text of its own. One more sign is needed, since `Total` is also a firm and a kind of loss: eight other rows, a gap where they all have a value, or `Grand`.

**That left** such a row in mid-file, or beside fewer than eight rows. [A later rule](filtered_total_is_added.md) has those.

**Test:** `TotalsTest.aLoneTotalAtEitherEndNeedNotAddUp`, and three cases of `findsTheTotalsAndNothingElse`.
