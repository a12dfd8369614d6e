# `sync` replaced a day with damaged Parquet

**Found by** a model, as tester of the clients.

**How it showed.** A file with a damaged footer, or a hole in pages that have checksums, was stored with exit status 0. Queries then failed.

**Cause.** Only the file's last four bytes were looked at.

**Fix.** The footer is read, and so is every page if the writer gave checksums. `--unended` stores the file all the same, since a footer of a later format looks damaged too.

**Test.** `EndingTest.parquetThatHasItsEndMayStillBeDamaged`, which failed before.

**Cost.** `sync` reads Parquet with checksums once more, from S3 too. Without checksums, zeros in a page may be values, and can't be found.
