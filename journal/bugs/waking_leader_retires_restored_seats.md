# Restored seats never voted again if the old leader slept or still ran (open if it heard of their election)

**Found by** a model, as tester of the operator's tools.

**How it showed.** Two seats of three were restored from backups. If the leader still ran, there was no leader afterwards. If it slept, there was none either, and `status` named no missing seat and gave no reason.

**Causes.** A leader that was about to step down showed each copy that it had forgotten entries, and the copy stopped voting for good. In the second case the two had elected a leader before they were restored. The sleeper heard of that commit, which no log had any more, and so refused every ballot.

**Fix.** A known copy is not retired: it is harmless already. It tells that leader that it has lapsed, so one with a quorum replaces it. A running seat with no leader now also says where its log ends, so that copies defer to it.
In the second case `status` says that the logs lack a commit, and names `admin recover`, which loses nothing.

**Tests.** `BranchesTest.aLeaderThatHasLostItsQuorumRetiresNoCopy` and `aRollCallSaysThatNoLogHasACommitWhichWasSeen`.

**Cost.** The second case still takes that command.

**Rejected.** Ignoring a commit that changed nothing for a client. It shows that the restored seats lived on after their backup, and they may have acknowledged a put after it, of which only a PC that is off has heard.

## Why the second case stays open

A model, as fixer of the seats, scripted both histories. In one the two seats only elect a leader before they are restored. In the other they are then cut off from the sleeper, and acknowledge a change.
The sleeper wakes to the same messages, and the two have the same logs. So an office that carries on in the first answers without that change in the second. It knows that most seats have forgotten a commit, and stops.
Nothing in the logs or messages allows a safe fix. `BranchesTest.restoredSeatsCarryOnWithASleeperThatHeardOfTheirElection` is expected to fail, and `theyDoNotIfTheyWentOnToAcknowledgeAChange` guards against the unsafe one.

**Not tried.** A bookmark that outlived the restore could note the last client's change, and so show that none was lost. That has a bookmark vouch for a copy, which [gave a wrong answer](stale_bookmark_vouches_for_backup.md) before,
and every peer and client would have to give up a commit that it has seen.
