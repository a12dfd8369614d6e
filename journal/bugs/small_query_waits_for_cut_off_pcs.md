# A small query waited half a minute for each PC that was cut off from the leader

**Found by** a model, as tester of the limits.

**How it showed.** The floors were cut apart while the client still reached both. Queries that were under way took minutes, and later ones were answered at once.

**Cause.** A host asks the leader where the chunks are, and gives up after 30 s. The client then tried the next of 12 hosts.

**Fix, test and cost.** As for [a hung disk](small_query_waits_for_hung_disk.md).
