# `chown` left the trash with the former owner

**Found by** a model, as tester of rights and quotas.

**How it showed.** After a replacement and a `chown`, Ann restored the earlier version to a place of her own, and Bob could not.

**Cause.** `chown` didn't look at the trash.

**Fix.** It gives the items that left since the path was last vacant. Each item notes the serial of the name that replaced it. See [the design](../rights-that-hold.md).

**Test.** `ClosuresTest.aNewOwnerGetsTheFoldersTrashThroughItsReplacements`

**Cost.** Items that 0.4.0 removed have no serial, so they stay, and `chown` says so.

**On the way.** Giving all of the trash at that path would have repeated [the bug with snapshots](chown_gives_away_another_folders_snapshot.md).
