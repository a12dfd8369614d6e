# Restored seats never voted again if the old leader slept or still ran

**Found by** a model, as tester of the operator's tools.

**How it showed.** Two seats of three were restored from backups. If the leader still ran, there was no leader afterwards. If it slept, there was none either, and `status` named no missing seat and gave no reason.

**Causes.** A leader that was about to step down showed each copy that it had forgotten entries, and the copy stopped voting for good. In the second case the two had elected a leader before they were restored. The sleeper heard of that commit, which no log had any more, and so refused every ballot.

**Fix.** A known copy is not retired: it is harmless already. It tells that leader that it has lapsed, so one with a quorum replaces it. A running seat with no leader now also says where its log ends, so that copies defer to it.
In the second case `status` says that the logs lack a commit, and names `admin recover`, which loses nothing.

**Tests.** `BranchesTest.aLeaderThatHasLostItsQuorumRetiresNoCopy` and `aRollCallSaysThatNoLogHasACommitWhichWasSeen`.

**Cost.** The second case still takes that command.

**Rejected.** Ignoring a commit that changed nothing for a client. It shows that the restored seats lived on after their backup, and they may have acknowledged a put after it, of which only a PC that is off has heard.
