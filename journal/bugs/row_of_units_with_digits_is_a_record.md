# Units with digits were a record

**Found by** a model, as tester of tables. `£000` counted as a zero, and `m2` made its column text.

**Cause.** A unit could have no digit but 0, and could be no figure.

**Fix.** Any words above figures are units, and so are three zeros after a sign. A lone code is still a value.

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** A first record with several words and no figure in the columns of figures needs `--allow lookalikes`.
