# Letting a file outlive every copy of the catalogue

deskfarm promises that a put reads back unless all three of its holders are lost. Its name and key were only on the members and
[keepers](keepers.md), 23 PCs at most, so losing those lost every file, with all its chunks sound on other disks.

| Design | For | Against |
|---|---|---|
| Every holder is a keeper (not built) | No new format | 150 MB on each of 4,000 PCs, and each put waits for its holders to catch up with the whole log |
| The whole manifest on each holder (not built) | One message for a commit | A large put's manifest is on every PC: 100 MB each at 60 TB |
| The writer seals a note into each object (not built) | It travels with repair and parity for nothing | It is written before the commit, so a second record must say what was committed, and which attempts won. Names go stale. What is stored already gets none |
| The leader seals a tag for each object, and its holders keep it (chosen) | One mechanism for puts, outputs, moves, repair and old data. It is derived from the catalogue, so nothing unfinished has one | A sweep on the leader, and one more sync before a commit is answered |

## How it works

- **A tag is small.** Only a file's first object has its path and key. The others say which file they belong to, so a move rewrites one tag for each file.
- **A commit's tags go at once,** and [three PCs have each before it is made](confirmations.md).
- **Everything else is a sweep.** Each peer reports the sum of its tags' digests. The leader walks the tree, 1,000 chunks a tick, and adds up what each should have.
  A peer that differs sends its list, and the next sweep corrects it. So no rule is needed for moves, purges, repair, rot or upgrades, and the leader keeps nothing for each copy.
- **The administrator's command does the rest,** since only the authority's key opens a tag. A file comes back if its chunks tile it, and a put or an output if [its ring closes](rings.md).

## Why files don't take their old names

Put `/a`, switch off its holders, remove `/a`, and destroy the members and keepers. The disks that are left are bit for bit those of an office where `/a` was never removed.
No design can honour both the put and the removal, short of making a removal wait for absent PCs. So files come back below `/recovered`, and the command says why.

## What the simulator found

Seeds from 4,000,000 restore and recover many PCs. [Their own page](recovery-seeds.md) has the finds. Two changed this design:

- **Eras.** Seats that are all put back to a backup need no recovery, go on to close the same lease numbers, and deleted later files as garbage. Garbage that an inventory
  shows is now deleted only after its tags have been read. Raft's positions couldn't tell a lost history's tags from one's own, since its list of reigns ends at a recovery.
  So each leader logs a random mark, and a tag carries the mark and the number of its file's commit.
- **Editions.** A lost history also seals tags for files that this one has. Purged later, such a file came back. A recovery, or the first foreign tag, now changes every digest, so all tags are sealed again.

## What it costs

- A put's or a job's commit waits for one more round trip, and a file's and a folder's sync on each present holder. It was not timed by itself: the machine's load was 50 to 70.
- 200,000 files of a few bytes each made 16 MB of tags on each of four peers, beside 5 MB of objects. With every seat's folder deleted, `admin recover` brought them all back in 38 s.
- While names or copies change, the leader sweeps all the time. By arithmetic a sweep of 1.9 million chunks takes 190 s, and giving tags to 60 TB that has none about eight sweeps. That was not run.
- Garbage that an inventory shows is deleted a round trip later.

## A sweep's pauses

The walk alone, on a catalogue of a million files in one process, with the machine's load at about 100. Times are the thread's own, from two runs.

| Tree | Taking the names, once a sweep | Longest of 2,000 steps |
|---|---|---|
| One folder, 3,000 files to an object | 131 to 175 ms | 30 ms |
| A folder and a commit for each file | 165 to 275 ms | 27 ms |

A sweep of that size takes 200 s, and seats wait at least 600 ms for a leader. The names are taken at once, as `get` takes them, because a move in between would hide files, whose tags would then be dropped.
The pause grows with the number of files. The handling of peers' lists was not timed.

One step had no bound: it parsed the reading options of every file in a shared object, 280 MB for 2,800 files with 100 kB each. Steps now count those bytes.

## What it can't do

- A copy that repair has just made has no tag until the next sweeps. The three that were tagged at the commit would have to be lost meanwhile, with every catalogue.
- Nothing repairs an object that has no name, and a `trash restore` that only a lost history had is undone like any other change of a name, though [the file is kept](bugs/recovery_undoes_trash_restore.md).
- Parity has no tags, so it can't stand in for a chunk whose holders are all gone.
- A file that was purged while a holder was off comes back below `/recovered` if the catalogue is lost before that holder returns.
- Users, policy, jobs and kept state are not in tags.
