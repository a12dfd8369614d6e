# A guest's output would have come back from its tags as his own folder

**Found by** a model, as tester of rights.

**How it showed.** In a test, the tags of a guest's output of public input had nothing to mark it as an output. By the code, he could then write in it after `unshare`.

**Cause.** An output is known by its job or its limits. Tags name no job, and this one had no limits.

**Fix.** Its tags get a limit that admits everyone, as a part that is moved out of it does.

**Test.** `TaggedRightsTest.aGuestsOutputIsMarkedAsAnOutputThoughItHasNoLimit`. It reads the tags; no recovery was run for it.

**Cost.** None.
