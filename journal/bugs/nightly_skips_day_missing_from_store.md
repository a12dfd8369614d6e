# The nightly script never stored again a day that the store had lost

**Found by** a model, following another tester's lead.

**How it showed.** After a stored day was removed, each night exited 0 with 5 for 905, though the day's files were still on the PC.

**Cause.** The script believed its stamps and never asked the store.

**Fix.** The stamp also holds the day's listing in the store, and a day is skipped only if that is unchanged and `fsck --quick` passes. A stamped day that is neither local nor stored stops the script.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`, which runs the script as the page prints it.

**Cost.** Two commands a night for each day that is still local. A day that is removed from the store on purpose needs its stamp removed too.

**On the way.** At first a day that was no longer local was checked only for having some file, which [a tester broke](nightly_misses_file_gone_from_store.md).
