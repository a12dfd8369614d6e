# A bed that can time two builds in turn

Machines differ by a factor of two from hour to hour, so builds must be timed minutes apart, and on 64 machines every idle
minute is dear. These times are from 8 two-core virtual machines with 6 GB of claims each. Their traffic went through tunnels on their own cores.

| Question | Options | Choice |
|---|---|---|
| How machines keep in step | One command for each step and machine, as in the Fleet, which is about eight for a run; or the same program everywhere, with barriers | Barriers. A series of runs is one command, and no clock has to be agreed beforehand |
| Starting each run from the same disks | Load again, 298 s; or copy the peer's folder, with hard links to its objects | Copies. They also undo what repair added in the last run, which flattered the later runs of the Fleet's storms |
| A newer build's store | Load it again, which needs twice the disk; or let it open a copy of the older one's | Both are there. The upgrade took 45 s, most of it unpacking and starting |
| The right answer | DuckDB on one machine can't hold it; totals and a sample, as in the Fleet, miss a wrong line; or a plain program on all machines | The program: 95 s, once. It shares only the generator with the product |
| Bytes across the trunk | Sampling each connection's count misses those that close; a firewall's counters need a package | The kernel's counters for a route's realm, on the routes that keep packets to 1,500 bytes anyway |

**A wrong guess:** that checking would be quick once every PC read a share. The trunk stays capped, and an output that lay on one floor
took about a minute to reach the other's readers. With readers on its own floor, a run cost 42 s beyond its job, against about 150 s.

Eight PCs are too few to show the evening's trouble: with two of them away, no floor lacked a chunk. `ebe29b8` took 136 s there
against a roofline of 84, with one floor idle. Its exodus in the night's shape was stopped at 70% after five minutes.

## The first rebuild on the full bed

384 GB, in seconds from submit to commit. All runs were on one cluster of virtual machines, of which one was replaced between `fae5716` and `d0213ab`.
The release's two Evenings came between the others. Every job that ended had the right answer. Only 0.1.0's second run changed its leader, and no run in the table
took a running PC for gone or ran a finished map again.

| State and shape | Build | Seconds | Roofline | Written for each byte of shuffle | CPU s/GB: workers, peers |
|---|---|---|---|---|---|
| Evening | 0.1.0 | 412; a second run had not finished its maps at 560 | 135 | 5.09 | 7.9, 9.5 |
| Evening | `d0213ab` | 110, 108, 116 | 86 | 4.1 | 7.2, 3.7 |
| Evening, `night` | `d0213ab` | 134 | 85 | 4.47 | 7.8, 3.7 |
| Exodus | `fae5716` | 97 | 67 | 4.34 | 8.5, 4.6 |
| All in | `fae5716` | 83 | 61 | 4.08 | 8.3, 4.2 |

The Evening, by its median, is 3.7 times as fast as the release's better run, where the target is 2. The release's roofline is higher because it keeps three copies, not four,
so its floors lack more. Its Exodus and All in were not timed here. The `night` shape and the Exodus miss the target of 4.3 bytes written.

## Release 0.4.0

**The question.** Commits, renewal, bands and pacing have all changed since the bed last ran. Is the Evening, or the next night, slower than in 0.3.0?
One machine can't say: it can't cap 64 disks, and with 12 PCs hardly a chunk lacks a holder. The new build opens a copy of 0.3.0's store, which also tries the upgrade on 384 GB.

**No answer.** The machines were lost before any job was timed. 0.3.0 loaded 384 GB in 369 s, as 94.1 GB in 5.00 copies' worth.
`71c722c9` opened a copy of that store in 70 s, with no chunk unprotected. Nothing was read back from it.
