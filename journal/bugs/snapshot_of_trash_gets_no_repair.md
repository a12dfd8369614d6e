# A snapshot of removed files got no lost copies back

**Found by** a model, as tester of other testers' leads.

**How it showed.** Under the default policy, two disks were replaced, and the snapshot's chunk stayed at three of its five copies.

**Cause.** That of [the lost parity](snapshot_loses_parity_with_trash.md): it passed for trash, which gets no extra copies.

**Fix.** The same.

**Test.** `TrashedDataTest.aSnapshotOfTrashGetsALostExtraCopyBack`.

**Cost.** The repair's traffic.
