# A stub replaced a file that is a link into a share

**Open: there was no time.**

**Found by** a model, as tester.

**How it showed.** A source's file was a link into a share. With the share away, an export wrote a stub into the mount point. `sync` stored it and succeeded, leaving 3 rows for 1,001. 0.4.0 does so too.

**Cause.** A file remembers only the mount point of its folder.

**Test.** `MountPointsIT.soMayOneFile`, a known bug.
