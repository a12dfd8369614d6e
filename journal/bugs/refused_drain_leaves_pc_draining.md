# A drain that was refused left its PC draining

**Found by** a model, as tester of the operator's tools.

**How it showed.** After a recovery, `peer drain` exited 1 because unnamed objects might need the PC. The PC was marked as draining all the same, which can't be undone.

**Cause.** The command logged the drain, and only then asked what the store would miss.

**Fix.** `Access.drain` asks first.

**Test.** `AccessTest.aDrainThatIsRefusedDoesNotBegin`.

**Cost.** One more request.
