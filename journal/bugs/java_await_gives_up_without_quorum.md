# `await` gave up if the quorum was away as it began

**Found by** a model, as tester of the clients.

**How it showed.** It threw after its timeout, while the job went on to commit.

**Cause.** Its first question was asked outside the loop that waits.

**Fix.** It starts in that loop.

**Test.** `EmbeddedClientIT.anAwaitThatBeginsWithoutAQuorumWaitsForOne`.

**Cost.** None.
