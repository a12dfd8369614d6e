# Serving and gathering pieces

## The problem

On 4,000 peers the job has 58 million pieces of 1.6 kB, or 72,000 for each GB of input. For each, a depot opened the run, read and checked its index of 6 kB, read the piece and closed the file.
The home made two calls on the stream and one write. On 1,000 real peers, whose pieces are four times as large, the two ends' threads had 17% of the peers' profile.

`bench/fan-in` plays one PC against stand-ins, with a peer's compiler. The figures are CPU µs for a piece of 1.6 kB, warm, in requests for 100, with TLS, the kernel and the file's write.
The machine was busy, so compare only neighbours.

| Change | Depot | Home |
|---|--:|--:|
| Before | 24, 25 | 16, 16 |
| Runs stay open with their indexes; one write for a batch; a request and its data, or an answer and its close, share a packet; readers are woken once for each read of the socket | 7.3, 7.9 | 7.1, 7.1 |
| The same, under more load | 9.8, 10.9, 9.8, 9.9 | 9.8, 10.3, 9.1, 8.7 |
| Lengths in lists ahead of their pieces; one note of use for a request | 9.4, 8.7, 8.2, 9.6 | 8.8, 8.1, 8.1, 8.3 |

On a quiet machine, `d481870a` and `35cdbd89` took turns three times, in both directions. These are both ends' µs together.

| Pieces | Before | After |
|---|---|---|
| 1.6 kB, 100 in a request | 41, 35, 36, 33, 32, 34 | 11.0, 10.4, 9.1, 8.6, 11.3, 11.3 |
| 6.5 kB, 40 in a request | 48, 61, 55, 51, 43, 52 | 32, 30, 18, 17, 29, 27 |

By arithmetic that is 1.7 CPU s less for each GB on 4,000 peers, and 0.4 on 1,000. **A request still costs about 0.3 ms,** and with two pieces in each nothing was gained.
So homes ask [in rounds](shelves.md) that bring many.

Mapping the runs into memory would save the read, which is 40% of what the depot's thread has left. But a bad sector would then fault in the middle of a copy, and a hung disk would hold up the collector.

## A spinning disk with little memory

The PC's disk was capped at 120 operations and 120 MB a second, and its files were forced out of the page cache every second. It served 19,008 pieces of 90 kB from 48 runs,
to homes of six adjacent ranges, and gathered as many. One run each.

| | Seconds | Reads | Their size, kB |
|---|--:|--:|--:|
| Serving: a read for each piece, as before | 92 | 9,170 | 381 |
| Adjacent pieces together, in reads of a frame | 60 | 6,724 | 371 |
| **In one read of up to 2 MB** | **50** | **5,629** | **391** |
| Gathering, which was already so | 5 | 1,383 writes | 1,061 |

A second read just after the first makes Linux read ahead, into other homes' pieces, which are evicted before they are asked for. Even now it reads 2.2 GB to serve 1.7.

**Serving misses its aim.** The disk could send those bytes in 14 s, and one seek for each home and run would take 26. With one range to a home it makes 104 kB reads, at 10 MB/s.
No reading ahead can cure that: a depot sees a dozen of its hundreds of homes at a time. It is quick only while its runs are still in the page cache, which needs
memory for what it stores in one round.

## Where the rest goes

On 1,000 real peers, before these changes, in % of the peers' samples. The profile spans the gaps between jobs too.

| Part | % | What was done |
|---|--:|---|
| Network threads | 36 | Fewer packets and wake-ups, as above |
| Serving and gathering | 17 | As above |
| Holders' writes; of it, fresh pages | 10; 3 | Left |
| Parity of the output | 5 | A block is cleared by copying, where the quick compiler filled it a byte at a time |
| Copying input from a neighbour on the same machine | 2.7 | It is linked, and still checked |
| Taking buffers, which were all freed every 5 s | 1.5 | Only those that stood idle are freed |
| Syncing, renaming, creating and deleting runs | 3 | Left: [appending runs to one file](peer-costs.md) could save no more than this |
| Checking copies; the directory's file; the compiler; the collector | 3; 3; 3; 2 | |

The three small changes were not timed by themselves: each is below the noise.

## Not built

**A stream's work on one thread, with no Netty between it and TLS.** One warm hop of large pieces, from file to file, costs 4.5 CPU s/GB on this machine. Two thirds of that are BoringSSL (26%), the
socket (15%) and the two files (26%). All the Java code, copying and waking that a rewrite could touch is the other third, and it would keep some. That is at most 3% of a job's CPU time,
for replacing the code that tells a frozen PC from a slow one.

**Writing one holder's copy past the page cache.** It would save 2% of the peers' time. But homes read from both depots of a pair, and reading only one would double that one's port.

## What a request costs on real machines

Ten of the Fleet's peers were profiled again through calm jobs. **The cipher had 2% of their samples, all copying in user space 5%, and the kernel's files and sockets 21%.** Java code had 42%, switching threads 13%, and the compiler 7%.
Two cores there serve ten peers, two workers and a tunnel, so each thread that wakes finds the caches cold. An idle peer's heartbeat and four ticks cost 3 ms.
A depot paid 4.5 s for bytes that cost 1.7 s in a loop on one machine.

So the number of messages counts, and their size hardly does. A home asked each of 24 pairs for a list and for pieces in each of 23 rounds, which makes 220,000 requests in a job.

| Change | What it does on the Fleet, by arithmetic |
|---|---|
| A round waits for 1 MB for each list, and not 256 kB. Near the end it has twice what is still to come | 8 rounds in place of 23 |
| Pieces move in frames of 512 kB, and a reader on a quick link wakes once for each | A tenth fewer switches in the loop below |
| While maps run, a list's keeper gets 5 s and not 1 | In a cold job over 200 such requests took more than 1.5 s, behind handshakes. Each made its reader connect to the other keeper too |

The Fleet then ran with all three. It had other machines, on which plain TCP cost 9% more, and other changes too, so this is not their gain alone.

| | Before | After |
|---|---|---|
| Calm, s | 22.3, 20.2 | 20.6, 22.4, 19.2 |
| Peers' CPU s/GB | 5.4, 5.0 | 4.6, 4.4, 4.1 |
| Workers', which these changes don't touch | 5.3, 4.9 | 4.8, 4.7, 4.5 |
| A map's store, ms: the median; the slowest 1% | 276; 1,000 | 200; 1,190 |
| New connections in a cold job | 13,900 | 10,500 |

**The peers got a sixth cheaper, and the job hardly shorter.** Each round now shows as a dip of half a second in the workers' share of the cores. Still larger rounds could save 1 or 2% more, and would hold the last stores up longer.

Pieces are now gathered later, which could cost a storm. In storms 1 to 7 of the modelled Fleet, with the rounds as the only change, a job took 42.3 s on average for 41.2, and 903 maps ran again in all for 868.
Five of the seven were shorter, and one was 9 s longer, so that is within chance. The real Fleet ran more maps again than before, 175 for 44 in an exodus and 1,106 for 850 in storm 2. Those are single runs of a build whose renewal had changed too, and the cause was not traced.

These were tried in a loop of four processes that store and gather runs of 2.7 MB, over a loopback paced to 1.5 Gb/s, beside two busy processes. Cells are CPU s for each GB of runs, of all four.

| Tried | Before | After | Verdict |
|---|---|---|---|
| The network thread joins TLS records into whole frames, which holders write with no further copy | 15.1, 15.8 | 14.5, 15.7 | Within the noise. Dropped |
| Pieces go to the disk's cache, and not to `/dev/shm`; unpaced | 10.8, 11.4 | 10.8, 10.7 | Likewise |
| `SCHED_BATCH`, so that a peer's thread that wakes doesn't displace a worker | 15.1, 16.1 | 14.5, 14.6 | A third of the switches. But on real Load the job took 72.1 s, against 72.0. Dropped |
| The optimising compiler | 15.1 | 21.4 | It doesn't repay itself within a gigabyte |

**Not built: small pages inside the leader's word to readers,** which would end the requests for lists. It might save 1% of the Fleet's job. But the leader's bytes would again grow with runs times readers, and no small test would use the keepers.
