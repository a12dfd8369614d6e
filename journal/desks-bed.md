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
