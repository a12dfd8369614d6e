# A recovery was handed back to the old release

**Found by** a model, as tester of a change. Only a seat that had missed the switch was on. 0.4.0's command, which has no guard, undid acknowledged changes.

**Cause.** [The new handover](dashboard_stays_in_wrong_release.md) went to whatever release all who answered ran.

**Fix.** It never goes to one that the office is known to have left. The tester then pointed out that an upgrade by a full stop announces nothing, so the guard also runs before any handover to an earlier release.

**Test.** `SourceChoiceTest.noRecoveryIsHandedToAReleaseThatTheOfficeHasLeft`.

**Cost.** None.
