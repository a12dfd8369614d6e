# Checking shipped files

A worker unsealed a job's files once, checked their digests, and trusted the folder for as long as it lived.
With a table of rates emptied on one PC of four, as a virus scanner might, every later job committed totals
that were a quarter too low.

| Option | Why not, or why |
|---|---|
| Unseal for each task | A Python environment has tens of thousands of files, and a task may last a second. It also leaves the time during the task. |
| SHA-256 of everything before each task | The same cost for large archives, and the same gap. |
| Sizes and times alone | Misses a bad disk, and on Windows a program that sets the time back. |
| **A list of what was written, checked before the task and before its result counts** | Chosen. The first 16 MiB are read by CRC-32C each time. The rest are read if their size or times differ, and every ten minutes. |

These were compared on paper, and one was built.

- The checksums are taken from the bytes on their way to the disk. A scanner acts when a file is closed, so a
  list made by reading back could have recorded the damage as the truth.
- A task that fails is checked too. Otherwise an emptied table could be reported as bad input, which ends a job.
- Our first rule failed a task for any change of `ctime`. But scripts run `chmod +x` on what they shipped, so
  that now only causes a new reading.
- A file that appears in a shared folder makes the next task get a fresh copy, and fails nobody. `__pycache__`
  is exempt, or every Python task would unpack its archive again.

**What can slip through.** A task's own copy of a small file is compared when it is made, but not afterwards,
since a script may change it. A program that goes by name or content also hits the shared copy, which is
noticed. One that changed only a running task's copy would not be.

## Large files: from neighbours, and only once

Every PC fetched a job's files from their holders, for every job. An object has eight holders at most, so a packed environment of 340 MB for 4,000 PCs would be 170 GB from each: 23 minutes at 1 Gb/s. That is computed, and was not run.

| Option | Why not, or why |
|---|---|
| Fetched copies join the catalogue | A row has room for eight holders, and each copy would be a record in the log |
| The leader lets PCs start in doubling rounds | Eleven rounds of the whole file, and one more rule in the dealer |
| **The leader names one earlier PC of the floor, which passes chunks on as they arrive** | Chosen. In a binary tree each PC sends the file twice, and each level adds only a chunk's time |

A PC keeps the sealed chunks outside the catalogue, for a week and up to 5 GB. Readers verify them as any copy. A PC whose neighbour has nothing new for ten seconds asks the holders.
Copies of stored files are left out, since a purge must reach every disk.

Each worker still unpacks the archive for itself. Keeping the unpacked files would need a folder that one job writes and later jobs trust, which confinement rules out.

`LargeShipmentsIT` has 11 real PCs run three jobs: each fetches the file once, some from a neighbour, and one whose kept chunk has a flipped bit fetches it again. Two of its drafts failed through their own set-up: the damaged PC had become a holder meanwhile, or was offered only tasks that had failed on it.
