# `fsck` waited minutes for a copy that couldn't be made

**Found by** the fault simulator.

**How it showed.** One of five PCs answered the leader and took no data. Small files had four of their five copies, and two minutes after the faults `fsck` still called them unprotected.
In that seed it stopped after 140 s. No data was at risk.

**Cause.** `fsck` stopped counting on a PC once two rounds of copies to it had failed. But repair sends nothing to a PC that others complain of, and that suspicion doubles, up to 320 s.

**Fix.** Nor does `fsck`, or the evening out of floors, count on a PC that has been suspected for 30 s without a break. The first two suspicions last 10 s and 20 s, so only a third gets that far.
As with a PC that is away, the copy is awaited again, and tried, when the suspicion ends.

**Rejected,** neither of them built:

- Leaving out every suspected PC. A busy PC is suspected for seconds, and files would be called protected meanwhile.
- Sending the copy to the suspect anyway, to see it fail. An object has one transfer at a time, so an extra copy that hangs could hold up its rescue for a minute.

**Tests.** `MuteRecipientTest`, and `RepairTest.fsckAwaitsASuspectsCopyOnlyBrieflyAndTheCopyIsMadeAfterTheSuspicion`.
