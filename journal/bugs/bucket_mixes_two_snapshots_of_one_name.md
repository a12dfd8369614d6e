# A bucket mixed two snapshots of one name

**Found by** a model, as a tester.

**How it showed.** It served one night's claims and the next night's reserves, with no 412.

**Cause.** A snapshot's folder has the naming of the folder that it was taken of.

**Fix.** Its entry has the snapshot's version, which `Shown` compares.

**Test.** `GatewayWholenessIT.twoSnapshotsOfOneNameAreNotMixed`.

**Cost.** None.
