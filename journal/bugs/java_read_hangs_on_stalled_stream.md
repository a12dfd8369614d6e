# A read into a stalled socket couldn't be ended

**Found by** a model, as tester of the day's fixes.

**How it showed.** Neither an interrupt nor `close()` ended `Deskfarm.read` into a socket that took no more bytes.

**Cause.** A read [waits for the write that is under way](java_read_writes_after_it_threw.md), and on a platform thread a socket ignores interrupts.

**Fix.** `InterruptibleOutput` writes on a virtual thread. There the JDK ends a blocked write by closing the socket, so nothing can land later. We had wrongly held that no fix was possible.

**Test.** `InterruptibleOutputTest`.

**Cost.** A read that ends early while its socket is blocked closes that socket, as it already did a channel. A stream that Java can't interrupt on any thread, such as a pipe to a process, is still waited for: returning sooner would leave its write to land later.
