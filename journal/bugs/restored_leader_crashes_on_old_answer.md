# A seat that was restored from an image crashed as it began to lead

**Found by** the fault simulator, in seeds that a model wrote as a developer.

**How it showed.** In seed 4,000,625, the Raft library threw a `NullPointerException` just after 17 PCs were restored. It was not run on real processes.

**Cause.** By reading: the library lets a restored leader take up its old term. A follower then vouched for an entry beyond the end of that leader's log, and the library looked it up.

**Fix.** A leader that is told so steps down.

**Test.** `ConsensusTest.aLeaderThatIsToldOfAnEntryWhichItLacksStepsDown`, which fails with the fix taken out.

**Cost.** None.
