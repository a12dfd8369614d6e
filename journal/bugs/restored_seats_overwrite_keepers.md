# Restored seats overwrote the keepers' newer copies

**Found by** a model, as tester of the operator's tools. So having a backup lost a put that having none would have kept.

**Cause.** Keepers and recovery ranked histories by term.

**Fix.** A keeper replaces its copy only with one that has its last client's change, and recovery takes the source that has everyone's: [When history is a tree](../branches.md).

**Test.** `BranchesTest.keepersKeepWhatRestoredSeatsLackAndRecoveryTakesIt`.

**Cost.** Such an office answers nothing until `admin recover`.
