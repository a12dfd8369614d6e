# `fsck` waits minutes for a copy that can't be made

**Found by** the fault simulator. It is still open.

**How it shows.** One of five PCs answers the leader and takes no data. Small files have four of their five copies, and two minutes after the faults `fsck` still calls them unprotected.
In that seed it stopped after 140 s. No data is at risk.

**Cause.** `fsck` stops counting on a PC once two rounds of copies to it have failed. But repair sends nothing to a PC that others complain of, and that suspicion doubles, up to 320 s.

**Rejected.** Leaving suspected PCs out in `fsck`. A busy PC is suspected for seconds, and files would be called protected meanwhile.

**Test.** `MuteRecipientTest`, as a known bug.
