# Parity of an abandoned history counted, though it was summed in another order

**Found by** a model, as tester of recent fixes.

**How it showed.** PCs were put back to images of their disks, and both histories planned parity for the same chunks. A PC of the abandoned one returned with a block of the same id and other bytes.
It counted, `fsck` was clean, and a rebuild that the group should have survived failed with "Parity did not add up".

**Cause.** Parity's ids came from a hash of the chunks before they were sorted into groups. Their order in a group depends on their holders, which differed.

**Fix.** The hash is of the groups as they were made: each one's chunks, in order. This holds from feature level 2, as the hash did. The models that deal out parity themselves ask `Grouping` for its first id.

**Test.** `ParityTest.theSameChunksInAnotherOrderGetOtherParityIds`.

**Cost.** None.
