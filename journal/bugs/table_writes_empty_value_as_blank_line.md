# `get --table` wrote an empty value as a blank line

**Found by** a model, as tester of the clients.

**How it showed.** One column of 10, null and 30 became two rows for CSV readers.

**Cause.** `CsvExport` lacked the rule that scripts' input has.

**Fix.** It writes `""`, and deskfarm reads that back as a row.

**Test.** `AwkwardParquetTest.aNullAloneInItsRowIsNoBlankLine`.

**Cost.** None.
