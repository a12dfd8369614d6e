# A parameter of .5 was rounded

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** `claims > $least` with `.5` counted as with 1.

**Cause.** Only `0.5` was taken for a number. The rest was text, which DuckDB converts to the column's type.

**Fix.** `QueryParameters.typed` takes whatever has a fraction or a signed exponent for a number: exact without an exponent, and a `DOUBLE` with one or past 38 digits.

**Test.** `QueryPlannerTest.aFractionIsANumberHoweverItIsSpelled` and `aCodeStaysText`, and `$half` in `RandomStatements`.

**Cost.** Text such as `.5` now needs quotes.

**What failed, or was passed over.** `12E3`, `+44` and `01.5` are numbers in SQL too, but are likelier to be codes, and stay text. So `01.5` is still rounded beside whole numbers.
