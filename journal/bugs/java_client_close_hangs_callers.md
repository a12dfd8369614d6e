# Closing the Java client left its calls waiting

**Found by** a model, as tester of the clients.

**How it showed.** `await` on another thread, and a later `status`, never returned.

**Cause.** Closing stopped the loop that brings both answers and timeouts.

**Fix.** `Calls` interrupts those under way, refuses later ones, and disconnects when the last has gone. Each throws an `IOException`.

**Test.** `CallsTest`, `EmbeddedClientIT.aCallAfterTheCloseFails`.

**Cost.** An interrupt of the program's own that comes at the same moment is cleared with ours.

**On the way.** Failing only the pending requests would have missed transfers, and `await` would have taken that for a lost quorum and tried again.
