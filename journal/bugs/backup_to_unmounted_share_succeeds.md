# A backup to an unmounted share filled the PC's own disk

**Found by** a model, as tester of what lies outside the cluster.

**How it showed.** It made the path on the mount point, copied the whole store and exited 0, while the real backup went stale.

**Cause.** A missing folder looks like a first backup.

**Fix.** A folder has an identity, and the profile remembers those that each path has had. Any other is refused until `--new` is given once, so disks can still be used in rotation.

**Test.** `BackupRunTest.aPathThatLeadsToAnotherFolderIsRefusedUntilThatIsAskedFor`.

**Cost.** A script that empties or replaces its folder needs `--new`. A profile's first backup to a path is unprotected, as is a profile in a folder that can't be written, which gets a warning.
