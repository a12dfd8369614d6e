# A drain gave up parity that a file rested on

**Found by** a model, as tester of untried leads. A chunk's holders were all off. `peer drain` called its parity's PC safe to wipe at once, and `peer revoke` needed no `--force`.

**Cause.** Parity counted as needed only if the catalogue listed no copy of the chunk, and it lists those of absent PCs. A revocation skipped parity. So did both for a removed chunk that is kept only for its group.

**Fix.** Such a block is needed while a chunk of its group has no copy in reach, and could be rebuilt from the listed blocks. Repair rebuilds that chunk as soon as any block of its group is on a draining PC.

**Test.** `DeparturesTest.parityThatAChunkRestsOnGoesOnlyOnceTheChunkIsRebuilt`.

**Cost.** A drain by day rebuilds some chunks. If too few blocks are on for that, it waits for a holder.
