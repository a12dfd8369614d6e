# A token did not join a query with now()

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** The repeated command was told that the token's job had other code.

**Cause.** The fingerprint covered the plan, in which `now()` is a constant.

**Fix.** The plan has a digest of its parameters beside that of its statement. `SubmitTokens` leaves out the nodes of a plan that has both.

**Test.** `RewrittenStatementsIT.aTokenJoinsAQueryThatReadsTheClock` and `aTokenDoesNotJoinAQueryWithOtherParameters`.

**Cost.** A query that 0.4.0 planned is not joined by one that a later release plans. A token that is used again on another day joins the old answer, even if the statement has `current_date`.
