# The gateway listed a kept state that it could not serve

**Found by** a model, as tester of the clients.

**How it showed.** Its GET got 503, so a copy of the folder failed.

**Cause.** The gateway took every entry that is not a folder for a file.

**Fix.** `StoredFiles` leaves kept states out.

**Test.** `GatewayReadersIT.everyListedKeyCanBeRead`.

**Cost.** None.
