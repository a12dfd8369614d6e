# Optional bytes give way

On eight disks of 60 MB, a put that took 56% of them was accepted. Its parity and extra copies then filled the rest, and a 3 MB job
waited for ever with no word of why. A put that was refused for room kept what it had written for a day, under no name.

| Design | Verdict |
|---|---|
| Reserve room for each job at submit | The size of a shuffle isn't known until its maps have run. Not built |
| Evict when a write is refused | Writers are refused only once all but two disks are full, so every copy would go to the last few. Kept only to size the headroom for a large object |
| **Two watermarks on each disk** | No state beyond the disks' reports, so a new leader carries on. Writers find room at once, and eviction keeps ahead of them |

Optional writes stop at 15% free, and eviction starts at 10% and ends at 12.5%. The gap keeps a disk from building and dropping the same
parity in turn; a test checks that a full store gives no order at rest. The shares were chosen, not tuned. In the case above the disks
now stop at 87%, and the job commits in 1.7 s.

Extra copies go before parity: one is made again by a single read, and a parity object by reading its whole group. A copy may
be evicted while one of the three that stay is away. Otherwise, with 45% of the PCs away, only one chunk in eleven could give any room
to the night's job.

A test on real peers then found a job that still waited for ever. Its output was already on three disks, but each new try at storing
it began afresh, and those copies had taken the room. A write that is repeated now goes on from the copies that it has.

A put that is refused for room is aborted, since resuming it would fail in the same way. One whose client has died can still be resumed
for a day, unless most disks are short of room: then it is aborted after 30 s of silence.

## A surplus that wasn't one

Fault seed 283, at 7cb7e3e, lost a chunk. Three of its four copies had rotted unread, and a full disk evicted the fourth. Every trim had the
same flaw: it counted copies in the catalogue, and rot shows only when a copy is read.

| Before a trim or an eviction | Verdict |
|---|---|
| Trust the scrubber's last pass | A busy disk may not be scrubbed for days, and the leader would need a date for each copy |
| One other holder reads its copy | Built first. Nothing is lost at once, but with two rotten copies of four, our own delete leaves one |
| **Three others do, or all that are present** | Three local reads for each delete, and no traffic. Ordinary trims take a fifth of a disk at most |

The first try asked by ordering a copy from no source. A holder that couldn't open its file then answered that it had it, so the check is now an order of its own.
Parity is still dropped unchecked. That harms only a chunk whose every copy has already rotted.

## In detail

### Full disks

Parity, extra copies and rescues that parity covers are optional. They are written only to a disk that keeps 15% of its
room free. When a disk falls under 10%, it gives up extra copies and then parity, until it has 12.5% again. Repair builds
them again when there is room, and until then `fsck` counts the chunks as unprotected. After a write is refused for room, disks
also make room for one of its size. Parity stays while a chunk of its group has no holder present, or fewer than three copies.

If that is not enough, a put is refused and its room is freed, and a job waits and says why. An interrupted put that has been
silent for 30 s is then given up too, and can't be resumed.
