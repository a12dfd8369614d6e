# The nightly script missed a link that was pointed at older files

**Found by** a model, as tester of nightly use.

**How it showed.** A day's link was pointed at a corrected export that was written before the last run. Every later night gave the old total, 105 for 905.

**Cause.** `find -cnewer` asks whether a file is newer than the stamp, not whether it is the same file.

**Fix.** The stamp holds each file's inode, size, change time and name, and is compared for equality.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`, which runs the script as the page prints it.

**Cost.** The first night with the new script puts each local day once more.
