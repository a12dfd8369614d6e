# A reduce whose pieces were removed failed again and again

**How it showed.** A job that only one PC could reduce failed in 2 runs of 12. That PC kept finding that a file was gone.

**Cause.** There were two. A benchmark's peers ran beside it in a namespace of processes, with the same `/dev/shm`. They saw no process with the owner's id, and freed its pieces as abandoned.
And the peer fetched the pieces again through the channel that it still had open, into a file with no name.

**Fix.** A peer frees only what was made in its own namespace. After such a failure, files that have lost their names are begun afresh.

**Test.** `ScratchDestinationTest`, `PieceMemoryTest`

**Cost.** If a container is killed and its `/dev/shm` outlives it, nobody frees its pieces.

**On the way.** I read the rules of blame at length, and suspected the kernel's killer. The first line of `job logs` named the cause, and the script hadn't kept it.
