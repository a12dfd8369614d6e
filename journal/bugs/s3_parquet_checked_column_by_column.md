# `sync` fetched Parquet from S3 column by column

**Found by** a model, as tester of a change.

**How it showed.** With 30 ms for a request, 30 files of 100 columns took 3,180 requests and 122 s. 0.4.0 took 60 and 9 s.

**Cause.** The new check of pages' checksums read each column of each row group from the source by itself.

**Fix.** It reads through a window of 4 MB, `ReadAhead`.

**Test.** `EndingTest.parquetIsNotFetchedColumnByColumn`.

**Cost.** A file with checksums is still fetched twice. Of one without, up to 4 MB is.
