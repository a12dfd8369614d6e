# A file from pzstd was refused as binary

**Found by** a model, as tester of clients and connectors.

**How it showed.** Any job on it failed, and advised `--encoding bytes`.

**Cause.** It starts with a skippable frame, and only a frame of data was known for zstd.

**Fix.** The signature allows that frame first.

**Test.** `PackedFilesTest.zstdMayStartWithASkippableFrame`.

**Cost.** None.
