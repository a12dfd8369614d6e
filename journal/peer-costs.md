# What a map costs its peers

A map costs the peers about 15 ms whatever its size, and each shuffled byte is copied about 25 times. The plan was to have holders append runs to a few files.
**The profile says that this would save under a tenth of the peers' time, so it was not built,** and the target of 5 ms is missed.

## The profile

Eight real peers ran the risk job on 1.5 GB, warm, three times with 17 maps and three times with 414. These are async-profiler's milliseconds for one job, over all peers.
The machine had a load of 70, which about doubles them, so trust only the shares.

| | 17 maps | 414 maps | The difference |
|---|--:|--:|--:|
| All | 14,400 | 24,900 | 10,500 |
| The event loop: Raft, sessions and scheduling | 2,730 | 4,750 | 2,020 |
| Network threads, for control and bulk | 5,780 | 8,070 | 2,290 |
| Threads of attempts and streams | 2,890 | 7,410 | 4,520 |
| The rest: the compiler, deletes, the seats' logs | 3,000 | 4,670 | 1,670 |

| With 414 maps | ms |
|---|--:|
| Creating holders' files; of it, ext4's search for an inode that was not deleted lately | 885; 680 |
| Syncing files | 630 |
| Renaming them, and syncing their folder | 540 |
| Deleting them | 450 |
| The writer's own copy, with its share of those | 790 |
| Taking and zeroing buffers | 390 |
| All copying in memory, by the JVM and BoringSSL | about 650 |
| Choosing a run's depots | 110 |

## Options

| Option | Verdict |
|---|---|
| Append runs to a few files | It could save creating, renaming and deleting, and some syncs: about 2,100, or 8% of the peers' time with maps of 4 MB. A default plan's maps are 20 times as large. It needs a second layout, with its own checks, deletion and recovery |
| Use a deleted run's file again | It helps only a job that follows another at once, as in a benchmark |
| Pass frames on without copying them | Two of the copies, and under 1%. **Copies are not the cost:** together they are under 3% |
| **Spare buffers by size class, and 48 MB of them** | Their sizes collided in a hash map, and 16 MB held few streams. Built. It can gain 1.5% at most, which is below what could be measured |

What is left is spread thin. The kernel has the largest parts: switching threads, and zeroing pages for the file cache. A write wakes four threads on each of three PCs,
in code that only the quick compiler has seen. [A later profile of real peers](serving-pieces.md#where-the-rest-goes) agreed, and found more in gathering.
