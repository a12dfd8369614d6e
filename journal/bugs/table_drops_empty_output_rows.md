# A job's rows of empty fields were left out

**Found by** a model, as a tester who followed up hunches.

**How it showed.** A job wrote 5 rows, and `get --table` gave 3.

**Cause.** The rule for a spreadsheet's empty rows applied to outputs too.

**Fix.** Each line of an output is a row, but for an empty line under several columns. In any file of one column, `""` is an empty value.

**Test.** `NamedOutputTest`, and `TablesIT.aRowOfEmptyFieldsIsARow`.

**Cost.** None.
