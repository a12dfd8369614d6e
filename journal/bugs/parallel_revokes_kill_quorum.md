# Revoking several seats at once revoked a majority

**Found by** a model, as tester of the operator's tools.

**How it showed.** Four `peer revoke` commands ran side by side. All exited 0, and the office never had a leader again.

**Cause.** Each was checked against the sessions as they stood before any of the four. A revoked seat's session also lasts until the keepers have the record.

**Fix.** Revocations, drains and rejoins are [decided in turn](../deciding-in-turn.md), and a revoked seat counts as absent.

**Test.** `RevocationsTest`, with gaps shorter than a commit, shorter than the wait for the keepers, and longer than both.

**Cost.** Each such request waits for the log to drain.

**On the way.** The barrier alone would not do: the middle gap needs the count of revoked seats. `SeatPlan` does not know of revocations, so in the moments before a revoked seat falls silent it could still move another seat for a better spread. That was seen in the code, and not reproduced.
