# `sync` stores text that was cut between two rows (open: no fix is possible)

It is what [an earlier fix](sync_stores_half_written_text.md) left.

**How it shows.** A writer dies exactly between two rows, or within the first. `sync` stores what is there.

**Why it stays.** Such a file is byte for byte a shorter one that is whole. Only the writer can tell, by writing elsewhere and moving the file in.

**Test.** `LastRowTest.aCutBetweenRowsShows`, expected to fail.
