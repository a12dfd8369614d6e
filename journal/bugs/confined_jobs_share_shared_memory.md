# One user's job read what another's left in /dev/shm

**Found by** a model, on reading its own fix to confinement.

**How it showed.** On a confined PC, a mapper wrote a file in `/dev/shm`, and another user's mapper printed it. Any job could also remove the peer's gathered pieces there.

**Cause.** The C library makes semaphores there under names of its own choosing, so Landlock had to allow the whole folder or none of it.

**Fix.** A confined worker starts in its own user, mount and IPC namespaces. It mounts an empty `/dev/shm`, puts the peer's folder of pieces back read-only, and drops its capabilities before Landlock binds it. Where the account may make no namespaces, `/dev/shm` is closed to jobs, but for reading the pieces.

**Test.** `LandlockTest.sharedMemoryIsAChildsOwnOrElseClosed`, for both kinds of system, and `ConfinedScriptsIT.aJobCannotReadWhatAnotherUsersLeftInSharedMemory`.

**Cost.** Without namespaces, as on Ubuntu 24.04 by default, Python's `multiprocessing` failed on confined PCs, [until its calls were diverted](multiprocessing_fails_without_namespaces.md). A job sees other accounts' files as owned by `nobody`.

**On the way.** Allowing writes but no reads fails, since a semaphore is opened for both. Clearing the folder between jobs does nothing for two that run at once.
