# Puts that committed together killed every seat

**Found by** a model, as tester of the core.

**How it showed.** Fourteen puts that each fitted were committed while the followers' disks were slow. The seats ran out of memory, and again after a restart.

**Cause.** Each was weighed against a state that had none of the others, and each repeat was logged again.

**Fix.** A change that weighs over 50 kB is decided behind the barrier, and its repeats wait with it. See [deciding in turn](../deciding-in-turn.md).

**Test.** `LargePutsTest.putsThatCommitAtOnceAreWeighedTogether`.

**Cost.** Large commits take their turns.
