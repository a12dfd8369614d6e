# --keep-options dropped earlier types and prefixes

**Found by** a model, as tester of tables.

**How it showed.** One more `--types` or `--skip-prefix` replaced the file's own, so codes merged and test rows counted.

**Cause.** Options were merged by whole fields.

**Fix.** `OptionMerge` joins lists entry by entry, and types by column, for puts, syncs and jobs. Without `--keep-options`, losing an entry is refused.

**Test.** `MergedOptionsIT.keptTypesAndPrefixesJoinNewOnes`.

**Cost.** Shortening a list takes `--drop-options`.
