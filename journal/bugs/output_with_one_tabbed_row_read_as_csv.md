# An output with one tabbed row was read as CSV

**Found by** a model, on reading its own fix to outputs.

**How it showed.** The lines `a,b<TAB>5` and `c,d`, under two columns, were split at their commas.

**Cause.** It took two rows with enough tabs to raise a doubt.

**Fix.** One is enough, and the counting is gone. A twin was found on the way: `a;1<TAB>` on every line was read as one value and an empty one. That is now read at the semicolon, as it is with a comma.

**Test.** `NamedOutputTest.oneRowWithItsTabIsEnoughForADoubt` and `lastTabsAloneDoNotOutweighSemicolons`.

**Cost.** CSV output with a row that has enough unquoted tabs needs `--delimiter ,`. Of the 4,000 awkward outputs of the property test, 458 are refused at first; its limit was 400.
