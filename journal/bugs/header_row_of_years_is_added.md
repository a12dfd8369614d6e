# A header's row of years was added up

**Found by** a model, as tester of tables. `,2023,2024` under `Region,Paid,` counted as a record.

**Cause.** A second header row was known only if it had no figure, or had the form that pandas writes.

**Fix.** Years or ages are refused under a column with no name of its own, and years also in a row that alone lacks its first value.

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** Such a first record needs `--allow lookalikes`.
