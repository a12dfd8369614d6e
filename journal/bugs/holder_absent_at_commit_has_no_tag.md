# A put was lost though a holder survived

**Found by** a model, as the developer of [tags](../tags.md).

**How it showed.** In the simulator, a holder left between its chunk and the commit. The other two and every catalogue were then destroyed, and the file never came back.

**Cause.** That holder's disk shows no commit, and the put was acknowledged with two tagged copies.

**Fix.** The answer waits until three holders of each object have synced its tag (`Errand`), and repair makes up for any that is absent, hung or fails the write. Meanwhile the leader tells the client that the work is going forward. Refusing the commit until all holders are present was rejected: among 4,000 PCs one leaves every few seconds, so a large put might never be taken. Tags on PCs that hold no copy were too: the promise is about holders.

**Test.** `ConfirmationsTest.aHolderThatLeftBeforeTheCommitIsEnough`, `aPutIsAnsweredOnlyOnceThreeHoldersHaveWrittenItsTag` and `aClientWaitsBeyondItsPatienceWhileTagsAreOnTheirWay`.

**Cost.** The answer is later by those copies. With 15% of PCs gone since they took their chunks, that is 39% of a put, by arithmetic. If no PC can take them, the put exits 3 although its name is there. [A job waits likewise](output_acknowledged_without_tags.md).

**Later.** That cost stalled large jobs, so [other PCs now stand in](../confirmations.md) for absent holders.
