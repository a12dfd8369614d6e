# An administrator's correction gave a guest's private output to the folder's owner

**Found by** a model, as tester.

**How it showed.** An administrator fetched Ann's folder, corrected a file and ran `put --replace`. Ann could then read Bob's output in it.

**Cause.** [An earlier fix](replace_opens_guests_output.md) kept the guest as owner only if he was the putter. Otherwise the host became the owner, and an owner gets past an output's limits.

**Fix.** A private output stays its owner's unless the host herself replaces it, in a put and in a sync (`Inode.staysPrivateOutput`).

**Test.** `ClosuresTest.orIfAnAdministratorDoes`

**Cost.** Unrelated data that a third user puts under that very name is the guest's to read.
