# `get --table x.xlsx` wrote CSV

**Found by** a model, as tester.

**How it showed.** It did so for `x.parquet` too, and made a file called `-`.

**Cause.** The name was never looked at.

**Fix.** Names of other formats are refused, and so is `-`; `cat --table` prints. Allowing only `.csv` would have refused `cells.2024` and `cells.txt`.

**Test.** `TablesIT.aTableGetsNoNameOfAnotherFormat`

**Cost.** None.
