# A backward range skipped a Parquet file

**Found by** a model, as tester of tables. fastparquet takes the least and greatest of categories in their own order.

**Cause.** The footer was believed, though no rows could have that range.

**Fix.** A backward range is unknown, and so is any of fastparquet's categories.

**Test.** `SkippingFactsIT`, for the backward range. `FrameTypesTest` has fastparquet's note, but no test has a file that it wrote.

**Cost.** Those columns skip nothing.
