# `peer revoke` doesn't end while anything is being stored

**Found by** a model, as tester. 0.4.0 has it too.

**How it showed.** With one put at 2 MB/s, the command had not ended after 40 s. The PC kept its rights, and was given hundreds of objects more.

**Cause.** A revocation first has another copy of everything read, and its tags handed over. Each asking found objects that had come since the last.

**Fix.** Only what the PC held when the asking began is read and waited for. A later object has just been written or read elsewhere. It still refuses the revocation if its other holders are absent.

**Test.** `DeparturesTest.aRevocationDoesNotWaitForWhatIsStoredMeanwhile`, and the one after it for the refusal.

**Cost.** The leader keeps the ids of that PC's objects while it is asked.

**Wrong turns.** Giving the PC nothing new, as in a drain, was not built: in an office of three it would stop every put.
