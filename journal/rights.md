# Private by default

## The problem

A model that judged the product from an insurer's side said "no for personal data". Every analyst could read every file, and nothing recorded it.
Objects are encrypted and only the leader has their keys, so the check needs to be in one place: `Selection`, which turns names into files for reads, jobs and queries alike.

## Where rights are kept

| Design | For | Against |
|---|---|---|
| A list on every file, copied when it is made (not built) | A check looks at one node | Sharing a folder rewrites a million nodes in one record, and each needs memory |
| A table of path prefixes (not built) | Small | `mv`, the trash and tags would each need rules of their own |
| **Differences on nodes, added up from the top** | It moves, is saved and is tagged with the node | To read a folder, one must know that nothing below is closed |

That last cost is met by one cached bit a folder: whether all below has just its rights. A check stops at such a folder.

Milliseconds for a request, on five local peers: the median of 15 from a warm client. The small case ran first, on colder peers.

| Request | 1 file | 200,000 files |
|---|---|---|
| Describe one file, which is not recorded | 4.1 | 1.6 |
| Open one file, which is | 7.8 | 5.3 |
| `ls /` by a stranger | 3.0 | 1.8 |
| Open the folder, refused | 2.7 | 1.8 |
| `share`, `unshare` | 7.2, 5.5 | 4.8, 5.2 |
| `chown` | 5.9 | 28 |
| `group add` and `remove` | 14 | 11 |
| `admin reads` | 4.8 | 2.3 |

## Outputs

"No more open than its inputs" is an intersection, and that of two groups is no list of names.

| Option | Verdict |
|---|---|
| An output is always private | Each night's dated output would need a `share` |
| The names that are in all the inputs' lists | Bob, who reads one input by name and the other through a group, is shut out |
| Look at the inputs at each read | They move, and are purged |
| **Keep each input's set of names; a reader must be in all** | Chosen. Groups stay live. Sets that contain another are dropped, so there is usually one |

That alone made `share /ann --with bob` useless: Bob got Ann's claims and none of what she had made from them. So sharing a folder also covers the owner's outputs that are in it then.

## The record of reads

| Option | Verdict |
|---|---|
| In the leader's memory, logged every 10 s | A change of leader loses entries in silence |
| Refuse reads when nobody has collected them | An auditor's holiday stops the night |
| **Log each before its keys leave; keep 32 MB; number them** | Chosen. It costs an open 3.7 ms. A test keeps over seven days of 50,000 |

The record has no request id. With one it would count as a client's change, and each read would start a sweep of all tags.

## What I got wrong

- I let a writer move a file wherever it gained no reader. Bob moved Ann's file into his own folder, with the same readers, and could then have shared that. A move must gain no owner above it either.
- `fsck` by a user who could read nothing threw in the leader, and the retried request ended every seat in turn. `SecurityIT`'s random requests found it.
- The right that old data gets at the upgrade lasted through `--replace`, as a share does. Closing `/claims` would have left each night's `/risk` open. That right is now marked, and an output drops it.
- Two ways in were not reads at all: `fsck` was given every key, and a job could ship another user's stored code by its path.
- A restore from the trash undid an `unshare`, and made a closed parent again as an open one. `unshare` now reaches the trash, and an item remembers what closed it.
- A group of 4,000 in every tag would be 40 kB for each file. Eight tags of each sweep list it.

## In detail

A group whose eight tags are all lost must be added again.

A replacement, or an administrator's output in a user's folder, stays with that user if they could read the inputs.
