# The Java client hung on a stream that its caller had locked

**Found by** a model, as tester of the clients and connectors. `synchronized (System.out) { farm.read(path, System.out); }` never returned.

**Cause.** Each write is done by a virtual thread, so that an interrupt can end it, and that thread waited for the caller's lock.

**Fix.** A caller that holds the stream's lock does the writing itself, from a pipe that the transfer fills.

**Test.** `CallersStreamsIT.theCallerMayHoldTheStreamsLock`.

**Cost.** Such a write can't be interrupted while it blocks. Holding the lock of a stream that is only wrapped by the one given still hangs.

**Wrong turns.** Asking `holdsLock` at each write changed nothing, since the writes come from the transfer's own threads. `Channels.newChannel` would end any blocked write, but by closing the caller's stream, even `System.out`.
