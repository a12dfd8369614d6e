# A gateway listed nothing after the seats were restored

**Found by** a model, as tester of untried leads. `rclone sync` exited 0 and deleted the local copy.

**Cause.** The twin of [a gateway across a switch](gateway_lists_nothing_after_switch.md): the refusal for lost history was INVALID too.

**Fix.** It is INTERNAL. And the gateway takes INVALID for "no such file" only if it can see for itself that the name is bad or a pattern.

**Test.** `BranchesTest.lostHistoryIsNotRefusedAsABadRequest`.

**Cost.** None.
