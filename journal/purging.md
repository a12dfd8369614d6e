# What a purge must reach

## The problem

Testers erased a policyholder with `rm --purge`, and found the rows again in four places.

| Place | Why |
|---|---|
| The output of `job retry` | A failed job keeps its frozen input for 16 hours |
| `job logs`, and a job's `failure` | A traceback quotes the record |
| `seat/log` on every member, in the clear | Those messages are log records. So are the sampled keys that bound a job's ranges |
| A shipped table's second copy | [Its own entry](bugs/purge_leaves_shipped_copy.md) |

The first three are one kind: a job holds something of a file, and nothing ties it to that file.

## Which jobs read the file?

A running job is matched by its frozen input. An ended job has let go of that, so it must remember something.

| Option | Cost | Verdict |
|---|---|---|
| The paths as typed | Nothing new | `mv` defeats it |
| The puts that wrote its files | A few bytes a put | The history is often one put. One corrected day would erase the logs of every job on it |
| A hash of each file | 4 bytes a file: 4 MB for a job on a million | Exact, but 500 such jobs don't fit |
| **Hashes up to 4,096 files, and puts beyond** | 16 kB a job, as a rule | Chosen: `FileMarks`. A false match costs only logs and a retry |

The erasure happens inside the purge's own record, as kept states' does. If the leader logged it afterwards, a retry could slip in between.
A job that release 0.3.0 remembered has no marks, so the first purge of any file that was made before it ended erases its messages.

Refusing the purge while a failed job holds the file was the other way. It makes whoever erases chase other people's jobs.

## The seats' disks

Only a snapshot drops old entries, and MicroRaft corrupts its log if two snapshots are under 3,277 entries apart. A quiet office takes a day to log so many.

| Option | Verdict |
|---|---|
| Seal the messages with the file's key | That key is in the same log |
| Blank the messages in old entries | The ranges' bounds can't be blanked, and replay would give seats different digests |
| Write our own snapshot behind the library's back | After a restart it is the library's last snapshot, and can lie too near the next |
| **The leader logs 4,096 empty entries, and each member then takes a snapshot** | Chosen. At most 64 are under way at a time, so a client's record never waits behind more |

On five local peers, at a load of 200 on 32 cores, a record had left every seat's files 3.4, 3.6 and 3.4 s after its purge.
Only a purge that some remembered job had read sets that off, and a further purge meanwhile starts the count again: a member may have taken a snapshot between the two.

I nearly missed the remembered answers: the replies to `job cancel` and `job priority` carried the failure's text, and are kept so that a repeated request gets the same one.
An incremental job's note and a stalled job's obstacle can quote a task too, so other users see neither, and the note is erased.

The simulator's model held that a failed job keeps purged input, and 49 of 120 seeds failed until it had the new rule. It works out by itself which jobs must be erased.

## Left

Counters' names, commands and parameters stay, and so do outputs. Keepers' copies are sealed with the authority's key, and are not rewritten sooner than before.
