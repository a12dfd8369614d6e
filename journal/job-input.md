# A job's input, by reference

## The problem

A job copied its input's manifests as parsed messages, and again into every snapshot. Over 60 TB that was
about 230 MB of heap and 90 MB of snapshot a job, and the third job ended a seat with 2 GB. Five jobs over a
million small files did the same. The submits were in the log, so every seat died, and died again on restart.

The client also expanded patterns itself, before it shipped the code. If `/a` was replaced meanwhile,
`/a/part-*` named four of its eight parts, and the job committed half the records.

## What a record holds

The leader resolves the names and logs the files. These were weighed on paper; only the last was built.

| Design | Why not |
|---|---|
| Log the patterns, and let each seat resolve them | Atomic and simple, but the rules for patterns and hidden names become part of the log's meaning, and they changed that same day |
| A copy-on-write tree, so that an input is one pointer | A job still needs an array from split to file, and snapshots must then save shared subtrees |
| Number every file | Seats that load different snapshots of version 1 would give the same file different numbers |
| Log the matched folders and a digest of all under them | Any put into the folder between decision and log voids the submit, so a busy folder could starve it |
| **Log, for each folder, a 64-bit id for each file** | The id is made of the name and the first object, which is never reused. So it needs no table and no migration |

A seat finds the files by walking the folder's children beside the list. If one has gone or moved, the answer is
`CHANGED` and the client submits again. Files added meanwhile don't matter: the job has the moment of the decision.

The leader's refusals are logged too. Otherwise the repeat of a granted submit, after a failover, would be
refused because its own job has reserved the output.

A job keeps two references a file and an `int`. Chunks are parsed one at a time from the catalogue's serialised
manifest, through offsets that all jobs share. A snapshot names a job's files by their position in it.

## Figures

The real coordinator in virtual time: 4,000 peers, 1,212 files, 2,727,000 chunks and as much parity, with an
installed peer's collector and compiler. CPU time, one run each, on a loaded machine. Jobs were admitted but not
run. The heap was 1 GB for the last column, and 2 GB for the middle one.

| | 0.1.0 | By reference | And pages, and pins in steps |
|---|---|---|---|
| Heap for a job | 230 MB | under 1 MB | 30 KB (3 MB for 100) |
| Snapshot for a job | 90 MB | | under 40 KB |
| A submit's record | | | 9.8 KB |
| The first submit | 1.5 to 2.5 s | 1.46 s | 164 ms |
| Later submits | the same | 10 ms | 6 to 119 ms |
| `fsck`, longest action | 7 s | 8.8 s | 87 and 141 ms, of 273 pages |
| `open`, longest action | 1.2 s | 1.4 s | 8 and 30 ms |

The first column is from an earlier review, which used the same harness.

**A wrong guess:** pinning each file once, however many jobs read it, was expected to take 250 ms. It took
1.46 s. Pins now go on and come off 100,000 at a time as the store's clock advances, at 23 ms a step. That is safe
because a file's name keeps it, and a purge first finishes all pinning. So a purge in the first five minutes of such
a job can still stop a seat for up to 1.5 s, and one enormous file is pinned in one step.

**Another:** deciding on the leader was thought to be free. With a million small files it took 4.3 s, three of them
in one regular expression for litter. The leader was deposed before it logged, the next did the same, and most submits
timed out. With set look-ups and a cheaper id it takes 0.7 s, and applying it 1 s; 12 such jobs were then all admitted,
in 3 to 8 s each, on three real peers. It is still one step, and so is the commit of such a put, at 7 s.

## What fits

`Footprint` adds up an estimate, and the leader refuses what would pass the smallest heap among the seats. Reading
the JVM's own figure was rejected: it says little between collections, and nothing of the other seats.

- With the history above, 100 jobs and two snapshots in memory, the heap held 881 MB. The estimate for the history
  alone is 963 MB, of which 150 MB is reserve.
- A running job is charged 36 bytes a chunk. **That is worked out from the scheduler's arrays, not measured:** the index
  of pending splits by holder, and later the winners' lists of splits and their hashes. It comes to 99 MB for the
  whole history, so the default 2 GB admits 11 such jobs and 4 GB about 33.
- The aim was 20 in 1 GB. That came later, when [jobs could wait for memory](full-size-night.md#the-second-round).

## In detail

Every seat keeps the whole catalogue in its heap, which may grow to 2 GB. A put or a job that wouldn't fit on the
smallest seat is refused at once, with the limit. The estimate is 150 MB, and:

| For each | Bytes |
|---|---|
| Stored chunk, with its parity | 300 |
| File, the trash's included | 450 |
| File that a running job reads, and chunk of it | 20, and 36 |

So 60 TB in 22 MB chunks takes 1 GB, and a job over all of it 100 MB more once it has begun. Jobs that don't fit beside it wait. To raise the limit, set
`DESKFARM_PEER_MEMORY=4g` in the service's environment on the PCs that may hold a seat, and restart their peers.
