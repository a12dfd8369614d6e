# The gateway mixed two outputs after a clock stepped back

**Found by** a model, as tester of the clients.

**How it showed.** A reader got Monday's first part and Tuesday's second, both with 200.

**Cause.** Folders were told apart by their dates, and time stands still after a step back.

**Fix.** They are told apart by a count. See [versions of a name](../versions-of-a-name.md).

**Test.** `NamespaceTest.whateverTakesANameIsMarkedApartThoughTheClockStandsStill`. The clock of the gateway's fake store now stands still too, in all of `ViewsTest`.

**Cost.** About 100 bytes of a seat for each put, move or output. It needs feature level 2.
