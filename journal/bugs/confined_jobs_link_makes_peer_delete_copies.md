# A job's link had the peer delete stored copies

**Found by** a model, as tester of rights.

**How it showed.** A mapper put a link to `store/objects` in place of its attempt's folder. Every copy of a colleague's private file was then deleted.

**Cause.** The unconfined peer emptied that folder by its name. It also fetched into it, made folders in it and stored from it by name, and `Folders.empty` checked for a link before it listed.

**Fix.** The peer enters a job's folder only through a descriptor that was opened with `O_NOFOLLOW` (`Platform.hold`). It fetches into a folder that jobs can only read, and moves each output there before it opens it (`AttemptFolders`).
An output must be a plain file, with one of its attempt's ids. Before a second run the worker empties its own folder.

**Test.** `AttemptFoldersTest`, `FoldersTest.norIsOneThatTakesAFoldersPlaceWhileItIsEmptied`, `JobPrivacyIT.aJobsLinksAndModesHarmNoStoredCopy`.

**Cost.** A rename and two opens for each object of every task, the risk job's too. Not timed.

**Not chosen.** The JDK's `SecureDirectoryStream` must open a folder to change its mode, so it can't unlock one that a script has closed.

**Left.** Only Linux has such descriptors, and only there are jobs confined. A job that keeps its output open can still spoil this PC's copy of it. The peer still believes a worker's list of its processes.
