# One step for the rights to a new tree

**Problem.** Puts, syncs, outputs, statements and restored snapshots each settled owners and readers by themselves. The two newest left out steps: seven bugs, two of them leaks.

All five now go through `Publication`, and moves and the trash through `Arrival`. `ArchitectureTest` fails if another class gives a name, or sets a draft's rights.
Who may write there, the check of erasures and the record of changes are still each road's own calls. They run at different times: a job is checked at its submit, and a put at its commit.

## What a restored snapshot opens

A snapshot shares its files with the tree, and has no rights of its own. A part that has left the folder has none in the tree either.

| Option | Verdict |
|---|---|
| Refuse if anything was ever closed | Refuses the restore that people most need |
| Limit all that returns to those who could read the whole snapshot | A reader who joined since is shut out of an ordinary folder, since a part never passes for the whole. It also misses an `unshare` that follows the first removal |
| Keep rights on each file when it is purged | A file doesn't know the folders above it |
| **Note the closed parts when the snapshot diverges, and at each later `unshare`** | An ordinary folder notes nothing, and comes back as before |

An `unshare` finds a renamed part by its files. It searches only the snapshots of the folders above it, and those whose folder has gone, since a search of all could hold up the seats.
A part that is still in place keeps today's rights. Elsewhere, a newer grant was meant for other contents, and lifts nothing.

Snapshots that diverged under 0.6.0 have no notes, so they take the second option, with the owner as the only reader.

**Not closed.** An open file that is moved into a closed folder, or out of the folder, comes back open under its old name, as the snapshot has it.
