# A flipped bit in a count of chunks cut a file short

**Found by** a model, as tester of the record of clients' calls. With the bit flipped in the leader's memory, a job committed 77,000 of 93,000 records, and a backup left the file's end out.

**Cause.** A packed manifest keeps its count, sizes and flags beside its bytes. No checksum covered them and no snapshot has them, so the seats never compared them.

**Fix.** The count is compared with the table's own, and the rest with a hash, at every use. A difference stops the seat, as other damage does.

**Test.** `PackedManifestTest` flips each field.

**Cost.** Four bytes for each file, and a few instructions at each use.
