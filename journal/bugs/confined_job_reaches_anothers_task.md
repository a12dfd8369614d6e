# One user's job reached another's working files

**Found by** a model, as tester of upgrades and security. Bob's mapper tidied up `../../..`, and Ann's job committed
none of her rows. With both using `/var/tmp/rows`, hers committed his.

**Cause.** Every worker could write all of `scratch` and `workers`, and everything outside the peer's folder.

**Fix.** Each user has a folder in both, and a worker is confined to its user's. Fetched code and pieces, which are
encrypted, lie in `scratch/sealed` for all to read. Elsewhere a job can write only to devices and in `/dev/shm`.

**Test.** `LandlockTest.oneUsersChildReachesNoFileOfAnothersAndNoPlaceThatBothCouldWrite`. It needs the new code to
compile, so only the tester's script was seen to fail before and hold after.

**Cost.** A script that writes to `/tmp` or a home folder by name now fails on confined PCs. A confined peer starts no
spare worker, since it must know the user first.

The names of all files are still shared. [One user's jobs](confined_jobs_of_one_user_share_folders.md) and
[`/dev/shm`](confined_jobs_share_shared_memory.md) were parted later.
