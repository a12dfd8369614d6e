# A put stored two versions of a mapped file

**Found by** a model, as tester of the clients.

**How it showed.** While a program wrote both ends of a file through a memory map, `put` exited 0 with one version's start and another's end.

**Cause.** The put went by size and times, and a store to a page that is already dirty moves none of them.

**Fix.** Each file is summed as it is read, and then read and summed again. The sum is a CRC32 and a CRC32C, since records that end in their own CRC hide changes from that one.

**Test.** `AwkwardFilesIT.aFileThatChangesThroughAMapIsRefusedOrOfOneVersion`.

**Cost.** Every file is read twice. One that is larger than memory, or on a share, may come from its disk twice.

**On the way.** Syncing the file first was not tried: by the tester's account it helps only on disk file systems, and it would cost a sync for each file.
