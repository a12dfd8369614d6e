# The Java client hung on a lock inside the stream

**Found by** a model, as tester of a change.

**How it showed.** `read` never returned if its caller held the lock of a stream that the given one wraps.

**Cause.** [The first fix](java_read_deadlocks_on_locked_stream.md) asked only about the outer stream's lock.

**Fix.** A caller that holds any monitor, or is a virtual thread, does the writing itself, unless the stream is a socket's own.

**Test.** `CallersStreamsIT.orThatOfAStreamInsideIt`.

**Cost.** Within `synchronized`, a write to a wrapped socket that is stalled can't be interrupted, as the caller's own couldn't.

**Left.** A `ReentrantLock` that the caller holds and its stream takes. Java lists those only by walking the heap.
