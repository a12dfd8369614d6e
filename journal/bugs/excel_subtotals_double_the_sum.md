# Excel's subtotals doubled the sum

**Found by** a model, as tester of clients and connectors.

**How it showed.** Only `Grand Total` was refused. With that left out as advised, `Fire Total` and `Home Total` were read, and 82 was committed for 41. `Gesamtergebnis` and `Total général` were never refused.

**Cause.** A total's label had to be a whole value from a short list.

**Fix.** A first value that ends in ` Total`, ` Ergebnis` or ` Totaal` is such a label too, [if the file shows such a group](category_ending_in_total_is_refused.md). The list has Excel's grand totals in German, French, Spanish, Portuguese, Italian and Dutch. The rest of the row must still fit a total.

**Test.** `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs` and `aSubtotalIsRefusedHoweverLongItsGroup`. `aFrenchSubtotalIsRefused` is expected to fail.

**Cost.** Each subtotal takes a `--skip-prefix` of its own, so a large sheet is better saved without them. A label that comes first, as in French `Total Incendie`, can't be told from `Total loss`, and is data. The sheet's grand total is refused, which is the user's cue.

**From 0.4.0** the put [adds the rows up](../totals.md), so the label's language no longer matters, and `aFrenchSubtotalIsRefused` passes. `TotalsTest` has the other forms. The rules above remain for files with no verdict.
