# A file's own encoding shut out a job's mark and prefix

**Found by** a model, as reviewer.

**How it showed.** Of two equal files, the one put with `--encoding` kept its `12,50` and its `VOID` rows under a job's `--decimal-mark` and `--skip-prefix`.

**Cause.** A file that tells how it was saved takes neither, and nothing said so while another file took them.

**Fix.** `OptionsInForce.withheld` gives them to the reader, which refuses a row or a value that they would have changed. A Java job's `1.250` is in doubt under a withheld comma.

**Test.** `TableEdgesIT.aJobsDecimalMarkReachesAFileWithItsOwnEncoding`, `aJobsPrefixReachesAFileWithItsOwnEncoding` and `aFileThatAJobsOptionsWouldNotChangeIsRead`.

**Cost.** A job that meant its mark for the other files alone is refused if such a file has `1.250`, until that is put with `--decimal-mark .`. Under a withheld prefix a file is read row by row.

**What failed, or was passed over.** Applying them would turn that job's 1.250 into 1250, where the manual of 0.4.0 says that it doesn't. A job's output is exempt, since no put could settle it.
