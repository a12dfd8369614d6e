# Rights that hold through every command

## The problem

[Rights](rights.md) are differences on nodes, added up from the top. So they depend on place, and each command that changes a place carried them in its own way.
A model that tested rights found some twenty leaks and lock-outs, nearly all in plain use. The simulator's model had missed them: it mirrors the rules, and has only names at the top.

## The invariant

A file gains readers only by `share`, `chown`, `group add`, or its owner's move or restore. An output is never more open than its inputs, unless its owner shares it.

`WhoReadsTest` checks that without the rules. Four users run random commands, and after each it tries every file and snapshot as every user.
It failed 4 of its 16 seeds on the old code, and passes 600 on the new. Its first two failures on the new code were its own: it overlooked a `chown` of the trash, and one of a folder above.
It doesn't judge who writes, or what a `share` may open to the name that it was given. `WritersTest` and `ClosuresTest` do.
Nor does it see a name open as one file follows another, or an administrator's commands. Five leaks hid there, and `ClosedPartsTest` now draws those.

| Mechanism | Serves |
|---|---|
| `Arrival` | `mv` and `trash restore`: carries limits and closures, compares readers, and gives a writer's files to the folder's owner |
| `Withdrawal` | `unshare` and a group's end, over the tree, the trash, snapshots and reservations |
| `OwnerChange` | `chown`, with the trash and the snapshots |
| `MissingParts` | Closed or shared parts that a replacement or a sync lacks for a while |
| `Audience.isGuest` | An output in another's folder |

## An output in another's folder

| Option | Verdict |
|---|---|
| Give it to the folder's owner (not built) | An owner always reads, so she would see his input |
| Refuse the job (not built) | A common `/reports` folder is ordinary use |
| No owner below another may write (not built) | Breaks a folder that was given away with `chown` |
| **It is a guest: its owner decides who reads, and the folder's who writes** | Chosen |

The mark is on gifts and not on guests, so outputs that 0.4.0 stored are guests too. An output that `chown` gave away inside a folder under 0.4.0 must be given again.

Taking away the owner's own right was not enough. He could grant it to himself, give the output to a friend, or keep a part that had been moved out. And what others added to it became his. Each is closed.

## Whose trash it is

The trash goes by path, and a path may have had several folders.

| Option | Verdict |
|---|---|
| `chown` gives all at the path (not built) | Gives away an earlier folder's files |
| Mark the items when a name is vacated (not built) | Each `rm` and `mv` would look through the trash |
| **Each item notes the serial of its successor's name** | Chosen. `chown` follows the replacements back, and stops at a gap |

## What stays

- A part is closed to a name and not to a person. Sharing its folder with that person's group opens it.
- `rm` ends a name's rights, so what is put there next has its folder's.
- `unshare` of a file that was renamed by itself doesn't reach its namesake inside a trashed folder, which counts as another file.
