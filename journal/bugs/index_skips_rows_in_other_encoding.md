# An index hid text in another encoding

**Found by** a model, as tester of tables. A query for `Köln` silently left out a file that is refused without the index.

**Cause.** The filter held the undecoded bytes, so the chunks were skipped before anything checked them.

**Fix.** A zone with an indexed value that isn't UTF-8 gets a filter that admits every key. Old filters are asked only for ASCII keys.

**Test.** `SkippingFactsIT`, and the dirty columns of `ChunkSkipperTest`.

**Cost.** A put checks each indexed value.
