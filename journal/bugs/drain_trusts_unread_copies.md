# `peer drain` called the last sound copy safe to wipe

**Found by** a model, as tester of the store. The three other copies had rotted unread.

**Cause.** The drain counted the catalogue's holders, unread and even absent.

**Fix.** It has three staying holders read each object, and repair makes up for those that fail or are absent. `peer
revoke` of a present PC first has one other copy of each object read. See [Reading before giving
up](../sound-copies.md).

**Test.** `DeparturesTest`. Its cases fail with the fix taken out.

**Cost.** A drain reads three times what the PC holds, at 20 MB/s a disk. Revoking a present PC waits for a reading,
unless it is forced.
