# A repeated put was acknowledged with its name on two PCs

**Found by** a model, as tester of the core.

**How it showed.** The third desktop's disk filled before a put's commit, which rightly exited 3. The same command with `--replace` found the file stored, and exited 0. With two disks lost, the name was gone.

**Cause.** The comparison rested on an ordinary read, which waits only for the PCs that answer.

**Fix.** That read says that a put rests on it, and waits for three PCs as a commit does.

**Test.** `AcknowledgementsTest.withOneOfThreeOffAPutWaitsButOtherRequestsDoNot`.

**Cost.** A leader of 0.2.0 ignores the mark.
