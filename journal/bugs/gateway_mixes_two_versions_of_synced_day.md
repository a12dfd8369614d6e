# The gateway mixed two versions of a synced day

**Found by** a model, as tester of clients' records.

**How it showed.** A reader listed a day and fetched its files, and a `sync` corrected it between two of them. A claim counted twice, with status 200 throughout.

**Cause.** A bucket refuses a folder whose naming has changed, and a merge swapped files inside folders that kept theirs.

**Fix.** A merge that replaces or removes files raises a count in the naming of each folder from the synced one down to them, since a day may span several.
The first plan was wholly new namings. But a folder's identity in tags comes from the serial, `chown` finds its trash by it, and the gateway dates every file below by it, so `rclone` would have copied them all again.

**Test.** `GatewayWholenessIT.aDayThatIsSyncedBetweenTwoReadsIsNotMixed`.

**Cost.** After a correction, readers of any day of that folder need a new bucket name. New days alone change nothing.
