# A job's status showed its error line to all

**Found by** a model, as tester of rights and quotas.

**How it showed.** While a doubted task waited, every user saw its complaint, with a policyholder's name.

**Cause.** A stranger's status was the whole one, less a list of what to clear.

**Fix.** It is built from a list of the fields that are allowed, and has no obstacle's words.

**Test.** `JobStatesTest.othersSeeNoTextThatATaskOrItsOwnerWrote`

**Cost.** Others see that a job waits, but not why.
