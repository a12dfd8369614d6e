# A sheet's footnotes were records

**Found by** a model, as tester of tables. `Source: claims system,,` was counted, and made the ids text.

**Cause.** Notes were known only by having too few fields, and a spreadsheet pads them.

**Fix.** `Footnotes` lists such closing rows in the file's verdict, and readers refuse them.

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** A last record with no figures, after a blank row, needs `--allow lookalikes`.
