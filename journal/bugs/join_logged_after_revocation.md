# A PC that returned as it was revoked stayed a member

**Found by** a model, as tester of the operator's tools, by reading.

**How it showed.** In a test of the leader, a PC said hello 5 ms after its revocation was asked for. It then counted as a member, to be waited for until it was lost three days later.

**Cause.** A hello is screened against what has been applied. Its `Joined` record came after the revocation in the log, and undid the dismissal.

**Fix.** The leader logs no return of a PC from the moment that its revocation is asked for. If that is refused, it logs the return a moment later. Records apply as before, so this holds beside 0.2.0's seats too.

**Test.** `RevocationsTest.aPcThatReturnsAroundItsRevocationIsNoMemberAfterIt`.

**Cost.** None.
