# Unknown is not clear

**Problem.** [The list of remainders](erasure.md#what-remains) knew an output by its top folder, a table by its head, and a sweep by a path. Whatever had lost those passed for clear. Testers emptied the list in eight ways while the row could still be read.

| Option | Verdict |
|---|---|
| Give a snapshot or an item of the trash its output's job | Mends one case. Tags, moved files and parts need their own |
| Put the job's number in each file | A recovery from tags has no histories |
| Search all files for the keys | Reads the whole store, and an output needn't have the key's column |
| **Each file names its source tables** | Tags, snapshots, the trash and backups carry manifests already |

It takes 3 bytes a file, and up to 35 for each source. A job of more than 16 tables names none, and goes by its history. So does an output of 0.6.0. Where that is gone too, the file is listed as unknown, unless it is older than the table.
A job's sources include those of the files that it reads, so they pass through any number of outputs.

A read notes the last erasure that it had seen, and not only how many: two branches may have had equally many.

Our first build wrote a job's sources over those of a new table's parts, so a part with no head passed for clear. The seeded test missed that, since it never parts a table from its head. A recovery on real processes showed it.

## What it still can't know

- A table of 0.6.0 whose own erasure cleared its note of sources.
- What a job made from a file that is itself unknown, once that file is purged.
- A killed sync that began and expired between two questions, on a PC that has been off since.

## The test

`PlantedMarkerTest` makes outputs, copies, snapshots and moves at random, forgets all jobs now and then, does what the list says, and searches the catalogue for the marker. It has no disks; `ErasureIT` searches those for one fixed history.
