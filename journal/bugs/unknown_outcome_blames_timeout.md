# An unknown outcome was always blamed on a time-out

**Found by** a model, as reader of the last changes.

**How it showed.** A change whose answer the log had forgotten, or whose sender was revoked after sending it, ended at once with "the coordinator did not answer within 30 s". Exit status 3 was right, and the reason wrong.

**Cause.** `Caller` had one callback without a reason for all three cases.

**Fix.** It passes the reason on.

**Test.** `CallerTest.aForgottenAnswerAndALateRevocationLeaveTheOutcomeUnknown`.

**Cost.** None.
