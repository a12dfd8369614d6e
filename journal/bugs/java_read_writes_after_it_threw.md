# `Deskfarm.read` went on writing after it had thrown

**Found by** a model, as tester of clients and connectors.

**How it showed.** A program interrupted a read, emptied its file and read again. The second read returned normally, with 39.7 MB for a file of 20 MB.

**Cause.** Closing a `Crew` interrupts its threads and doesn't wait, and one of them was writing a chunk to the caller's stream.

**Fix.** `OrderedWriter` puts a gate before the stream. However the read ends, the gate is shut, and a write that is under way is waited for.

**Test.** `OrderedWriterTest`, for an interrupt and for a later chunk's failure.

**Cost.** A read whose stream blocks and ignores interrupts ends only when that write does. [A socket](java_read_hangs_on_stalled_stream.md) is no longer such a stream. Returning sooner would leave that write to land later, which is this bug.

**On the way.** Having every `Crew` wait would hang a failed put on a pipe that nobody writes to. The other crews write only to a draft, and the gateway writes on the request's thread.
