# An older leader could mix two releases' tasks (open only for going back)

**Found by** a model, as tester of [the fix for mixed releases](../two-releases.md).

**How it showed.** Three of four PCs were upgraded, and the fourth, a seat, was off. The newer PCs did half of a job. The fourth came back, was elected before it had won a task, and did the other half. No wrong total was shown: that takes input which the releases treat differently.

**Cause.** The newer PCs got the work once no older seat had been heard for a while, though it still had its vote. Seats were also given without regard to release. Revoking the newer results at the older PC's first task only narrowed the window to a second.

**Fix.** One invariant, in `Rollout`: no older PC has a vote while any job holds the newer release's work.

- The newer PCs get the work only once every older seat's removal is committed.
- So that jobs needn't wait for a PC on holiday, an older seat that has been away for two minutes while a job runs is removed, even with no standby.
- An older standby is promoted only after the work has gone back to the older PCs, the log has drained, and no job that is running or can be retried has a newer winner. Until then older PCs are the last to be invited.

**Test.** `UpgradeTest.noOlderPcHasAVoteWhileAJobHoldsWorkOfTheNewerRelease`.

**Cost.** Only during a rollout. An office of three or five desktops has two or four seats until the older PC is back and seated, which takes a leader. A failed job with newer work [is given up](failed_job_keeps_standby_from_seat.md) for it.

| Option | Why not |
|---|---|
| Newer seats never vote for an older one | The older may have the longest log, and then nobody is elected |
| Send an older seat nothing until the newer results are revoked | The revocation may need its acknowledgement |

**Still open.** A seat that goes back to the older release keeps its log and its vote. If seats go back one at a time, the first one hands the work to the older PCs, and the newer results are revoked within a second or so. If they all go back at once,
the older leader finds those results, and can't be taught the rule. The cures are to run nothing on a newer PC until there is no way back, which stops jobs for up to three days while one old laptop is away; or to make the log unreadable to the older release, which would then
stop at every start with no word of why. The manual says to cancel jobs first. `UpgradeTest.seatsThatAllGoBackFindNoWorkOfTheNewerRelease` is expected to fail.
