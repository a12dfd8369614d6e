# A flipped bit in decoded Parquet went unnoticed

**Found by** a model, on listing what the checks against [bad memory](../unsound-pcs.md) leave out.

**How it showed.** A bit that was flipped in a decoded value reached the job, and the task succeeded.

**Cause.** Up to 50 MB of the file, and the library's pages, dictionaries and batches, lay in the worker's memory with no checksum.

**Fix.** Each batch goes into a digest after its last use. After the last row the kept chunks are dropped, each column that was used is decoded again from
the disk, and the digests must agree. A checksum of each batch alone would be cheaper, but would take a damaged page or dictionary for true.

**Test.** `ParquetTest.aBitThatFlipsInADecodedValueFailsTheTask`, for rows and batches. Four files of 150,001 rows from pyarrow, with eleven columns,
nulls and different page layouts, gave the same output as before on a local cluster.

**Cost.** Parquet is decoded twice. That streaming job took 12.2 s instead of 9.9, in one run each on a busy machine. The footer is still unchecked.
