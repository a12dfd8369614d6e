# A sync hung on a share that it didn't use

**Found by** a model, as a tester.

**How it showed.** Another program had a file open on a share that hung. A `sync` of a local folder waited, in silence, until the share answered.

**Cause.** To find files that are still being written, it looked up the target of every process's every descriptor.

**Fix.** `OpenFiles` reads each link's text and its inode's number from `/proc`, which asks no file system. It follows a link only if one of those matches a file of the source.
The text alone would have missed a writer behind a hard link or another mount.

**Test.** `OpenFilesTest.aLinkToAnotherPlaceAndInodeIsNotFollowed`.

**Cost.** Before Linux 5.14, which gives no inode there, a writer behind a hard link isn't seen. A hung file whose inode has the same number as one of the source's still stalls the sync.
