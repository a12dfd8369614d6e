# Letting a file outlive every copy of the catalogue

The brief promises that a put reads back unless all three of its holders are lost. Its name and key were only on the members and
[keepers](keepers.md), 23 PCs at most, so losing those lost every file, with all its chunks sound on other disks.

| Design | For | Against |
|---|---|---|
| Every holder is a keeper (not built) | No new format | 150 MB on each of 4,000 PCs, and each put waits for its holders to catch up with the whole log |
| The whole manifest on each holder (not built) | One message for a commit | A large put's manifest is on every PC: 100 MB each at 60 TB |
| The writer seals a note into each object (not built) | It travels with repair and parity for nothing | It is written before the commit, so a second record must say what was committed, and which attempts won. Names go stale. What is stored already gets none |
| The leader seals a tag for each object, and its holders keep it (chosen) | One mechanism for puts, outputs, moves, repair and old data. It is derived from the catalogue, so nothing unfinished has one | A sweep on the leader, and one more sync before a commit is answered |

## How it works

- **A tag is small.** Only a file's first object has its path and key. The others say which file they belong to, so a move rewrites one tag for each file.
- **A commit's tags go at once,** and its answer waits for the present holders, side by side with the wait for keepers.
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
- A holder that has just fallen asleep holds the answer up for about a second, and one whose disk hangs for 10 s, once for each leader.
- 200,000 files of a few bytes each made 16 MB of tags on each of four peers, beside 5 MB of objects. With every seat's folder deleted, `admin recover` brought them all back in 38 s.
- While names or copies change, the leader sweeps all the time. By arithmetic a sweep of 1.9 million chunks takes 190 s, and giving tags to 60 TB that has none about eight sweeps. That was not run.
- Garbage that an inventory shows is deleted a round trip later.

## What it can't do

- A holder that is absent at the commit has no tag until it returns, and a copy that repair has just made has none until the next sweeps. If that copy is the only one to survive
  together with the loss of every catalogue, the file is lost. A holder whose disk takes over 10 s, or fails the write, is not waited for either.
- Parity has no tags, so it can't stand in for a chunk whose holders are all gone.
- An empty file has no holder. It comes back with a tag of its commit, or a neighbour's, and one tag has up to 10,001.
- A file that was purged while a holder was off comes back below `/recovered` if the catalogue is lost before that holder returns.
- Users, policy, jobs and kept state are not in tags.
