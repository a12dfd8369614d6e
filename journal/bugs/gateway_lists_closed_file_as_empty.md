# The gateway listed a closed file as empty

**Found by** a model, as tester of rights. polars skipped it unread.

**Cause.** The leader clears a closed file's size and marks it, and the gateway never looked at the mark.

**Fix.** `View.show`, which every listed or fetched file passes, refuses it.

**Test.** `GatewayWholenessIT.aClosedFileIsNotListedAsEmpty`.

**Cost.** The other files of that folder must be asked for by name or by a prefix.
