# Lines' offsets depended on the cuts

**Found by** a model, as tester of the Java API and Streaming. 15,737 of 20,000 offsets were wrong in a cut file, and
all but the first after a byte order mark.

**Cause.** They were counted from the rough start of the share, in converted text.

**Fix.** `LineReader` counts from the exact start of its first record, with the mark, skipped rows and the file's own
encoding.

**Test.** `HadoopCompatibilityTest.aLinesOffsetIsItsPlaceInTheFileWhereverThatIsCut`. It failed on the old code.

**Cost.** One more test for each line of a text job. Not timed.
