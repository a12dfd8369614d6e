# The commit of a million files held up other requests

**Found by** a model, in [the journal](../suspicions-tried.md).

**How it showed.** The last part of the commit took 5.5 s of each seat's thread, with the JVM's quick compiler alone. Other requests waited.

**Cause.** The earlier parts were only kept. The last one built the whole folder, so that it appeared in one step. [Tagging before the commit](../confirmations.md) would have had the leader do that twice.

**Fix.** Each part adds its share to a folder that has no name yet (`PutTree`). Snapshots still hold only the parts, from which the folder can be built again. A bad name is now refused with its part.

**Test.** `LongCommitTest`.

**What remains.** The last step still visits each file and chunk, to date it and count its copies. A seat that restarts in the middle builds the earlier parts in one step.
