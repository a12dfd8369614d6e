# A folder that a writer moved in stayed his

**Found by** a model, as tester of rights and quotas.

**How it showed.** After `unshare`, the loader read and carried off what Ann had since put into a folder that he had moved into hers.

**Cause.** A put took the folder's owner, and a move or restore kept its own.

**Fix.** They give the writer's files to the folder's owner, without his grants. His outputs stay his, since an owner always reads. See [the design](../rights-that-hold.md).

**Test.** `WritersTest.whatHeMovesInBecomesHers`

**Cost.** He can't move them out again. Folders that were moved in under 0.4.0 stay his.
