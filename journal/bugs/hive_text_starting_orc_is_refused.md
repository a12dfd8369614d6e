# Text that began with ORCL was refused as binary

**Found by** a model, as tester of the fixes to Parquet and other files.

**How it showed.** Hive's text, whose delimiter is the byte 1, was refused when its first value began with ORC.

**Cause.** [ORC's new signature](binary_data_files_read_as_lines.md) was those letters and any control byte soon after.

**Fix.** Hive's three delimiters no longer count.

**Test.** `DisguisedFilesTest.hivesTextMayStartAsAnOrcFileDoes`

**Cost.** None.
