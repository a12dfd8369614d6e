# A full disk kept sleepers from being woken

**Found by** a model, as tester of the store.

**How it showed.** Three PCs were on, and one was full. Each put was refused, and a sleeper with room was never called.

**Cause.** The waker counted disks by itself, with or without room.

**Fix.** The placer says how many more PCs a refused write needs, and the waker calls so many.

**Test.** `WakerTest.aPcThatCannotTakeACopyKeepsNoSleeperFromBeingCalled`.

**Cost.** If the sleepers are full too, they are woken in vain, and the put waits up to 200 s for its refusal.
