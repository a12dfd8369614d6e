# A page that ran past its column made the reader spin

**Found by** a model, as tester of input files.

**How it showed.** One flipped bit in a file of 179 bytes kept `get --table` and a job busy for good.

**Cause.** The library loops when a page needs more bytes than its chunk has.

**Fix.** See [what the Parquet library is shown](../parquet-guards.md). Pages must fit their chunk, and their values must add up to its count.

**Test.** `AwkwardFilesIT.aPageThatOverrunsItsColumnIsReadOrRefused`

**Cost.** Each column chunk's page headers are read once more, and its first page of dictionary indexes is unpacked twice. Files from very old parquet-mr, which understate a chunk's size, are refused.
