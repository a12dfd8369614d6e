# `fsck PATH` trusted parity that nobody had read

**Found by** a model, as tester of untried leads. The holders were off and the parity had rotted. It exited 0, and `cat` failed.

**Cause.** For a path, only the files' own copies were read, while the leader counted a chunk as readable if its group's blocks were present.

**Fix.** For each chunk with no sound copy, the blocks of its recipe are read too.

**Test.** `ParityTest.aCheckReadsTheParityThatAChunkRestsOn`, in `peer`.

**Cost.** Up to a group's worth of reading for each such chunk.

**Wrong turns.** The first fix read only the recipes in the leader's first answer. The test showed that holders that are listed but don't answer need a second question.
