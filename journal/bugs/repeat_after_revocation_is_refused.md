# A repeat that met its sender's revocation was called refused

**Found by** a model, as tester of the core, by reading.

**How it showed.** Not seen on real processes. A change is made, its answer is lost, and its user is revoked. The repeat was refused, with exit 1, which promises that nothing was changed.

**Cause.** A revoked sender is turned away before the log's memory of answers is consulted.

**Fix.** Such a refusal is marked as unheard. A caller that has sent the change more than once then reports an unknown outcome, with the reason.

**Test.** `CallerTest.beingTurnedAwayIsARefusalOnlyOfAChangeThatWasSentOnce` and `RevocationsTest.onlyARequestThatIsTurnedAwayUnreadIsMarkedSo`.

**Cost.** Exit 3 in place of 1 for a change that was repeated and never made. A leader of 0.2.0 sets no mark.
