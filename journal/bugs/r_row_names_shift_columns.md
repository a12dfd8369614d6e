# R's row names shifted every column

**Found by** a model, as tester of clients and connectors.

**How it showed.** After `write.table` with a last column that is all missing, `--csv-columns paid` gave the policy numbers.

**Cause.** R's header leaves out the row names, so each row has one field more. When that was empty, it passed for a delimiter that ends each row.

**Fix.** That reading is refused if the header is in quotes, and the first fields are distinct whole numbers in quotes, and either count from 1 or stand beside values with no quotes. The message says how to name all columns.

**Test.** `HeadersTest.rowNamesOfRAreNotTakenForTheFirstColumn` and `otherRowsMayEndWithADelimiter`.

**Cost.** A file with such ids and a delimiter after each row but the header needs `--skip-rows 1` and `--columns`. Row names that are words, or have no quotes, still can't be told from ids.

**On the way.** The first fix didn't look at the header. A model, as its tester, showed that it refused an export that quotes only its values (`quoted_ids_taken_for_row_names`).
