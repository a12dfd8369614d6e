# Upgrades left PCs on another release than the office

**Found by** a model, as tester of a change, and one as fixer. It showed in five ways. After a stop, a PC took an earlier release than the office, or a later one. A PC that missed a full stop never changed. One that was off when a stop was called off took the stop up alone. And if the recovering PC had never heard of the stop, the others never rejoined.

**Cause.** Only the log's switch was passed on. A stop names no exact release, a full stop logs nothing, and only a founder that knew of a stop called it off.

**Fix.** The leader of every established epoch announces its own release as the latest switch, which 0.4.0 follows too. A peer that is ahead goes back to that release, but only on the leader's own word. A void epoch's announcement counts for nothing.

**Test.** The five `SwitchTest.aPcThat...` tests, one of them with kills as the PC goes back, and `SeatsTest.aSeatOfAnotherReleaseThatHasTheClustersTooGoesToItAndCounts`.

**Cost.** None measured. A later release that converts a peer's folder as it starts must not go back like this.

**Wrong turn.** The simulated PC lost its unsaved directory as it changed release, and so went to and fro for ever. A real peer saves it on closing, and a kill there costs one more round.
