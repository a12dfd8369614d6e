# A second upgrade took a seat's own log for a backup

**Found by** a model, as tester of the operator's tools.

**How it showed.** A seat was upgraded, went back to 0.2.0 and was upgraded again. With one of the other two seats off, there was no leader.

**Cause.** 0.2.0 writes a log anew with no generation, so it lay before [the bookmark](../bookmark.md).

**Fix.** The bookmark also has the highest epoch, term and index that this PC has logged, and a log with no generation is compared by those. A backup from before the upgrade is still behind.

**Since 0.4.0** such a log [is a copy on purpose](stale_bookmark_vouches_for_backup.md), and the comparison only decides whether `peer moved` is believed: `BookmarkTest.aPersonsWordForALogWithNoGenerationCountsOnlyIfItIsFurtherOn`.

**Cost.** A backup that is made and restored during the way back passes, as one does before a first upgrade.

**On the way.** Comparing the file's date with the bookmark's would have passed any backup that was restored with a fresh date.
