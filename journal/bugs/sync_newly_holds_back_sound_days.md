# `sync` held back days that 0.4.0 stored

**Found by** a model, as tester of the clients.

**How it showed.** For a dangling `latest` link, a whole file of Hadoop's LZ4, two branches' files of only a header, and a month's folder that retention had emptied.

**Cause.** Earlier fixes took the link for an unseen folder, "not snappy" for damage, and equal bytes for a rename.

**Fix.** A broken link into the source itself holds no day back, and blocks that can't be unpacked here aren't judged. The headers have [their own page](empty_days_taken_for_rename.md). An emptied folder looks just like a mount point, so it must still be removed.

**Test.** `WholeDaysIT.aLinkToADayThatHasGoneHoldsNoOtherBack` and `aWholeFileOfHadoopsLz4IsStored`.

**Cost.** None.
