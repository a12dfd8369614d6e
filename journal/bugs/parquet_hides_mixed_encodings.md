# Parquet beside a windows-1252 file made two keys of one word

**Found by** a model, as tester of the clients.

**How it showed.** A job over both committed two totals for Müller.

**Cause.** The Parquet reader never said that its text is UTF-8, so the job's check of encodings had only one side.

**Fix.** A batch of strings with any byte above ASCII reports the file as UTF-8.

**Test.** `AwkwardParquetTest.parquetCountsAsUtf8BesideAFileThatIsNot`

**Cost.** One pass over each batch of strings.
