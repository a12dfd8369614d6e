# When history is a tree

Restored disks can begin a second history. The code took a later term for "more of the same", and a log that wakes
without a leader skips up to 10,000 terms. So the stalest history looked the newest, to peers, keepers and `admin recover` alike.

**The invariant:** no PC gives up an acknowledged change, except to a history that has it or on an administrator's
order, and then it keeps its copy.

## What was built

- A position names the last entry that changed something for a client. Clock and roster records don't count, or every branch would at once have changes of its own.
- Seatings, beats and copies' labels carry a lineage: where the last 16 reigns began, or [all that are known](bugs/second_history_after_many_elections.md) if that is too few.
- A directory ignores another branch, unless that has all its clients' changes and more. Then it goes over, and its log stops voting. This one rule also makes a restored leader yield.
- A log's first record has its file's inode and creation time. A copy votes only with a leader's consent, or once it has heard every other seat.
- Recovery surveys, freezes, reads again, has the founder prepare in memory, and confirms. The confirmation holds for 3 s by the founder's two clocks.

| Option | Why not |
|---|---|
| A contradicted leader steps down | Contradiction is mutual, so the restored PC would depose the true leader |
| One keeper's copy is proof | Its label can't be checked without the authority's key, so one laptop could stop the office. It takes two, and more than keep the leader's history |
| After a full stop, always wait for more than a majority | Every dark office with a PC off would wait, though no disk was restored |
| A log at a new address never wakes by itself | Addresses change overnight, for all seats at once |
| Log the confirmation in the new epoch | The founder can sleep on that message just as well |
| Keep only those old logs that the new epoch lacks changes of | It needs the source's lineage in every later snapshot. All are kept instead |

## What went wrong on the way

- A clone that may not vote went on asking for a leader, and so held its member's place as the one process that a seat listens to. When the leader died, the original was shut out. `SeatFaultsIT` caught it.
- Recovery chose a keeper with a read-only disk as founder, and reported success on hearing the new epoch's number. It now needs a writable disk, and a leader.

## The check

`RestoresTest` runs the seats with a toy coordinator. It restores any set of PCs, from images or files, and recovers at any moment: only a restore itself may
take the last trace of an acknowledged put, and with all PCs on the office must work again. With one PC restored from files, no answer may be wrong. 600 seeds of each passed; CI runs 30.
The simulator of the whole office still restores one seat at a time, and never recovers.

## What is left

- A PC that is put back to an image of its whole disk [can't tell](bugs/seats_from_disk_images_answer_without_put.md). [The bookmark](bookmark.md) has since closed most other ways.
- A peer saves what it has seen a second later. If the power fails first, its log is set aside and cut back, without stopping the other history.
- `status` reports a fork only to a profile that finds no leader of its own history. `admin recover` lists both.
