# `chown` gave away an earlier folder's snapshot

**Found by** a model, as tester of rights and quotas.

**How it showed.** Ann made a snapshot of `/work`, purged the folder, and gave a new `/work` to Bob. He read the snapshot, and removed it.

**Cause.** `chown` took snapshots by path.

**Fix.** It leaves those that anything has left, and names them. See [the design](../rights-that-hold.md).

**Test.** `ClosuresTest.aNewOwnerGetsNothingOfAnEarlierFolderOfThatName`

**Cost.** A leaver's older snapshots stay the leaver's. An administrator can share or remove them.
