# An older leader could mix two releases' tasks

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

## Going back

A seat that went back kept its log and its vote. If all went back at once, the older leader found the newer results. This was left open, since that release can't be taught the rule, and the cures seemed to be
running nothing on newer PCs, or a log that stops the older release at every start. But it has a rule that serves: it never votes from a damaged log, and joins again instead.

**Fix.** The leader marks each batch of records for as long as a job may hold newer work (`NewerWork`). Before a seat writes a marked batch, it changes its log's first four bytes, and syncs. It changes them back after an unmarked one.
So every majority that has a newer result has a log which the older release takes for damaged. One seat that goes back joins again, under the invariant above, which also closes the second in which it could have been elected.
If most go back there is no leader, until they are upgraded again or the older `admin recover` runs. That reads the whole log, and fails every unfinished job.

**Tests.** `UpgradeTest.seatsThatAllGoBackHaveNoMajorityWhileAJobHoldsWorkOfTheNewerRelease`, `seatsMayAllGoBackWhileTheOlderPcsDoTheWork`, and `SeatFilesTest.theLastReleaseKnowsALogsHeaderOnlyWhileItsLastBatchHasNoNewerWork`.
They replace an expected failure that asked for no newer work at all, which is only one way to keep it from an older leader.

**Cost.** That outage, in place of a wrong answer. The mark outlasts the job by up to 10 s, until the next record. The older release's word for it, "damaged", is misleading, and the manual explains it.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
