# Reading before giving up

A dozen bugs had one cause: silence counted as health, and any error as proof of damage. The rule now is that redundancy
is given up, or a write skipped, only on copies that were just read and found sound, and that nothing is destroyed on a doubt.

## On a peer

A copy that fails two readings leaves the inventory at once, so repair starts. Its file stays, and is read again after 1, 2, 4
and up to 32 s. If it passes it counts again. After a minute of failures the peer offers to delete it, and the leader agrees only if the
object is garbage or three other copies have just been read.

| Option | Verdict |
|---|---|
| Retry for a while before reporting | No length suits both a reset link and a dead disk, and a check of a dead disk would wait at every file |
| Keep unreadable copies, and delete those with wrong bytes | Wrong bytes can come from memory or a cable too. One rule for both is also less code |
| Have a peer with a dead disk leave | It would only be away, and nothing is repaired for three days |
| Set aside, read again, delete on an order | Chosen |

These were weighed by reading, not built side by side.

## On the leader

`Witnesses` orders readings and paces them. Trims, the deleting of what was set aside, evicted parity, regrouping, drains and revocations all ask
it. Regrouping happens as a record is applied, so from feature level 2 the leader names the groups that passed.

A verdict is never reused: one that was kept for even ten seconds would have let the reported loss of parity through. A drain is the
exception, since it may take hours. It remembers what was read for as long as its command keeps asking.

The simulator's `Readings` fails a seed if a needed copy, or parity, is deleted with no reading behind it. The simulator has no
unreadable disks; `DiskFaultsTest` has those.

## Still open

- Absent holders' copies count unread, beside at least one that was read, when full disks give something up.
- A reading may be served from the page cache.
