# Empty puts and outputs don't come back from tags (open: no time)

**Found by** a model, as tester of running an office.

**How it shows.** Every copy of the catalogue is lost. `admin recover` brings back neither a put of only empty files nor an output with no records, and doesn't mention them. Only names are lost, but an output that was empty now looks like one that was never made.

**Cause.** A [tag](../tags.md) is kept beside an object, and an empty file has none. It comes back only with other bytes of its put or output, or of a file in the same folder.

**What a fix needs.** A commit with no objects would need holders for a tag alone, and repair and purge would have to look after it. That was not tried.

**Test.** `SalvageTest.anEmptyPutAndAnOutputWithNoRecordsOutliveTheCatalogue`, expected to fail.

**On the way.** The test's empty file first lay beside the input, and came back with it. It now has a folder of its own.
