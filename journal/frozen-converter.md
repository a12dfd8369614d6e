# Opening old logs without old rules

The logs of 0.1.0 to 0.3.0 hold commands, so each fix to `apply` had kept the old behaviour behind a branch. There were about 35, deep in names, trash, parity and jobs.
Several people were about to change commits, schemas and purges at once.

| Option | Cost | Verdict |
|---|---|---|
| Keep the branches | Every later change must preserve them. Parity's ids depend on them, and a slip would rebuild wrong bytes | No |
| Translate each old record into new ones | The translator must decide as the old code did, on the new state, so it is never frozen | No |
| A copy of 0.3.0's source | The classes that `apply` reaches are 20,444 lines, without the messages | No |
| Have the installed old release take a snapshot | It has no such command, and may be gone | No |
| **0.3.0's compiled classes, in a class loader of their own** | A jar of 2.9 MB in the repository, which a tool builds from the commit | Chosen |

Most of the jar is generated messages. Leaving out debug tables and the leader's classes took it from 3.7 MB.

## Where a log converts

Converting each log at start would be wrong after a power cut: logs differ in length, and a tail may never commit. So Raft runs as usual, and each entry names its format.
The frozen code applies unmarked entries. At the first marked one, the start of the new leader's reign, its snapshot goes to the live code. That is the same index on every seat.
A recovery does the same with a log or a keeper's copy.

For 1.9 million objects, 60 MB of snapshot, the frozen code loaded in 1.9 to 2.3 s, and converting took 2.1 to 2.8 s more, on a busy machine. It fitted in a heap of 500 MB.

## Kept states with a power cut

The first two tries kept nothing of interest. Freezing the members while puts ran left logs within a few entries of each other. Starting commands just as the followers froze left no uncommitted tail, presumably since the leader
stepped down before they had started. Thirty commands 50 ms apart, and then the freeze, left 1 to 3 entries that only the leader has, and two logs 7 to 12 entries short of the rest.

## A second jar

A switch was meant to make further jars needless, since every member takes a snapshot. But [keepers and absent members don't](bugs/keepers_copies_useless_after_switch.md), and the switch to 0.5.0 runs 0.4.0's code.
So 0.4.0 is frozen too. A snapshot's version says whose it is, and an entry of a higher format passes the state on, to the next jar or to the live code. After a switch there is only a snapshot, and the jar is never loaded.

Leaving out the leader's classes gave 4.1 MB, but 13 classes then named missing ones, which would show only when some rare record was applied. The jar has all that can be reached, in 4.9 MB.
It also lets an office of 0.4.0 upgrade by a full stop, or after a power cut.
