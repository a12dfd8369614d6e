# An array of doubles was read as lines

**Found by** a model, as tester of tables.

**How it showed.** A job counted its line feeds beside a folder's text.

**Cause.** Round numbers are mostly zeros, which passed for padding.

**Fix.** A file is binary if its first kilobyte has eight runs of zeros, a byte past printable ASCII, and no eight printable ones in a row.

**Test.** `StrayFilesIT.anArrayOfDoublesIsNotReadAsLines`.

**Cost.** It is a guess, which `--encoding bytes` overrules.
