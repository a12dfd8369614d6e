# A gateway listed folders as empty after a switch

**Found by** a model, as tester of upgrades and the operator's tools. `rclone sync` exited 0 and deleted the local copy.

**Cause.** The refusal of another release set no reason, so it was INVALID, which the gateway took for a name that can't exist. The refusals of a coordinator that has lost history, and of an office before 0.4.0, were INVALID too.

**Fix.** Those are now FORBIDDEN, INTERNAL and FORBIDDEN. It has to be the leader that changes, to reach [gateways that are already released](old_gateway_lists_nothing_after_upgrade.md).

**Test.** `SwitchTest.noAcknowledgedChangeIsLostWhateverFailsAroundTheSwitch` checks the reason.

**Cost.** None.
