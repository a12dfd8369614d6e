# `admin recover` went ahead while the coordinator worked

**Found by** a model, as tester of the operator's tools. Only the administrator's PC couldn't reach the leader. Two of 207 acknowledged puts were undone.

**Cause.** Only the leader itself could say that it led, and nothing stopped the old epoch first.

**Fix.** Any desktop that follows a leader says so, and the peers are frozen before their logs are read: [When history is a tree](../branches.md).

**Test.** `RecoveryTest.soIsOneWhoseLeaderOnlyTheAdministratorCannotReach` and `seatsThatReturnDuringARecoveryAcknowledgeNothingThatItThenUndoes`.

**Cost.** Seats stay frozen for 5 s after a recovery that fails.
