# A witness passed for a full disk

**Found by** a model, as tester of the store.

**How it showed.** With a witness and two desktops on, a put was refused for want of room, and didn't wait for the PC that was woken for it.

**Cause.** The refusal counted the witness, which has no free space.

**Fix.** `PeerRecord.takesCopies` is the one test for placing, waking, quotas and beginning a drain. A write is refused as full only if waking can't help.

**Test.** `WakerTest.aPcThatCannotTakeACopyKeepsNoSleeperFromBeingCalled`. `DeparturesTest` has the twin: a witness counted among the three PCs that must outlast a drain.

**Cost.** A refusal walks the list of peers.
