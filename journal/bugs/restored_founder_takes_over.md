# One restored PC took over a running office

**Found by** a model, as tester of the operator's tools. Its backup was from when it was the only seat. Every peer followed it, and `admin recover` then erased the catalogue.

**Cause.** It elected itself in a much later term, and directories and recovery believed the latest term.

**Fix.** A history that lacks what a peer has seen is ignored, and gives way: [When history is a tree](../branches.md).

**Test.** `BranchesTest.aFounderRestoredFromWhenItWasAloneJoinsTheOfficeThatWentOn`.

**Cost.** An only seat whose folder was copied waits 35 s at its first start.
