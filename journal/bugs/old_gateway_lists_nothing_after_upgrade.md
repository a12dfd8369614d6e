# A gateway of 0.3.0 listed folders as empty after an upgrade

**Found by** a model, as tester of upgrades and the operator's tools. `rclone sync` exited 0 and deleted the local copy.

**Cause.** As for [a gateway across a switch](gateway_lists_nothing_after_switch.md).

**Fix.** The same: released gateways pass FORBIDDEN on as an error.

**Test.** The same. The tester's script was run again with the real 0.3.0.

**Cost.** None.
