# What a large job costs the leader

All runs are single ones of `sim --full-size`, on a machine with three or four busy threads for each core. CPU times there are high, and vary by a third or more.

## A storm on 1,000 peers

A real leader with 0.6 of a core and the quick compiler fell 0.4 to 2 s behind in a storm. These are samples of its deciding code during the modelled job, with that compiler.
The two runs went side by side. The changes went in together, but each has its own row.

| | Before | After | Change |
|---|---|---|---|
| Lost outputs | 1,736 | 221 | Each departure surveyed every winner. Now only one that leaves some output with no holder that answers does |
| The scheduler's passes | 1,748 | 1,033 | Loops for streams in what is asked of every peer, ten times a second |
| Repair's passes | 1,615 | 1,001 | No target is chosen while the sources are booked, and only a peer that would win is checked for fitness |
| All | 9,664 | 6,084 | The job took 106 s, and then 95 |

The aim was half. **A wrong guess:** that repair's time went on choosing targets that then had to wait. By the samples, over half of the choices now end in an order.
Dial-backs looked costly too, but only because the modelled leader has no witnesses.

## 10,000 PCs

The evening was made up, since the coarse model had not finished its first day of a company after five minutes of CPU. It has three sites with 40 Gb/s each, and 7,530 PCs present, as if woken.
Each chunk has a copy in every site and one more. A PC crashes about every four seconds, and no building empties. So it is an easy night for the links, and a hard one for the leader, which deals faster.

With [the feed relayed](relayed-editions.md), counting the leader's bytes by kind of message showed what came next.

| Finding | Size | Change |
|---|---|---|
| Every report of an attempt listed its splits | 5 to 8 MB/s | Only a session's first does: 0.5 MB/s |
| A busy peer's digest never agrees, so it sent its inventory every 30 s | 9 MB/s at 250 TB | 40 ms for each object that it holds. A silent loss on so large and busy a disk is found in six minutes |
| Each placement sorted a sample of every floor that it considered | A quarter of placing | Such yardsticks are kept for a few placements |
| Placing followed names and boxed numbers | About a third of the coarse model's time | Hashes and fields. Not timed apart |
| Ending thousands of silent sessions took one tick | 6.6 s | 100 a tick |
| Sizes, kinds, holds and holders of 23 million objects | 680 MB | Pages as wide as their rows need: 252 MB |

**The model was wrong twice.** Its leader acted at once, and only its answers waited, up to 10 s. So it never slowed down as a real loop does. Now actions queue.
The first queue woke on whole milliseconds and so used a third of the time. The backlog then grew until the leader dismissed everyone, and it never recovered.
That error shows something true: nothing sheds heartbeats, so a leader that can't keep up with them is lost. At the model's prices they take a third of it.

| 10,000 PCs, 40 TB | Result | Target, at 250 TB |
|---|---|---|
| The job; its roofline | 204 s; 100 s | |
| The leader's cores, with both compilers | 0.82, and up to 1.75 as the maps start | 1 |
| Its longest action | **453 ms** | 200 ms |
| Its heap, without snapshots | 384 MB | 2 GB |
| It sent | 925 MB | |

**250 TB has not been played to its end.** It fits in a heap of 12 GB at first, and each second takes the simulator nearly three. After 90 s it had mapped 7.8%, and 6.8% without the change to inventories,
which cut them from 277 MB to 2 in the last 30 s. In those 90 s the leader took **1.6 cores**, and its longest action was **1.7 s**.

### What that left open

- **Memory.** By arithmetic 11 million chunks take about 2 GB, and the two snapshots that a seat holds 0.9 GB more. The next step is to keep those on disk. `Footprint` has not been lowered, so it asks for 4 GB.
- **Dealing** is half of the leader's time at 250 TB. A map's splits are strewn over all files, so each costs a dozen cache misses, and its own key and path in the order.
- Every peer is sent the boundaries: 291 MB at 250 TB. They could be relayed as editions are. Every run reports the size of every range.
- The job's first ticks, its commit, a snapshot and a doubling of the row index are each one long action.
- Loading 250 TB takes the simulator three minutes, and the coarse model's days far longer. Two fifths of those go on choosing targets for parity.

## 10,000 stand-ins on real seats

`bench/coordinator company` has real seats, with TLS, the log, the quick compiler and the serial collector in 2 GB. They begin with 23 million objects, and a job reads all 11.5 million chunks.
Six or seven seats' hosts and ten processes of stand-ins shared ten cores, on a machine with a load of 60 to 100. Each column is one run, and each ended after about 3% of the job.

| | At first | With [the smaller catalogue](catalogue-snapshots.md#eleven-million-chunks) and huge pages | At the end, without huge pages |
|---|---|---|---|
| Heap after a full collection, in the job | 2,490 MiB before any job | 1,095 to 1,273 | 1,056 to 1,156 |
| The leader's cores in the job | Stopped by us, with 3,100 joined | 1.6 | 1.4 |
| Its longest action, collections aside | 53 s | 0.42 s; 1.8 s as a new leader | 0.34 s; 1.4 s as a new leader |
| Its longest collection | 1.1 s | 1.6 s | 1.6 s |
| After a kill in the job: longest wait for a commit; all back | | About 50 s; never, and two more leaders gave up | 4.3 s; 20 s |

The last column also has [heirs](heirs.md) and a lane for the seats' messages, which probably did most for the last row. **The leader's thread was full in both jobs,** and after two minutes had work on only 5,000 of 20,000 slots.
So the cores are what it could get, and not what it needs. The model doesn't show this, since it charges only for messages.

| Finding | Change | Gain by itself, where a profile shows it |
|---|---|---|
| A departure read every row of its peer, twice, to find the few runs | Runs and uncommitted chunks have lists of their own | 53 s to 0.35 s, for a leader that finds nobody |
| A new leader looked at each object once for each copy, at random | One sweep in order | Not timed. Peers that come after its first tick still go one by one |
| A status examined the parity of every stranded split | 1,500 at a time | It had been 30% of a modelled leader |
| Dealing looked each split up three times, and a map's splits outgrow the cache | Sizes and holders are remembered, and what a file's splits share is made once | Starting an attempt cost 1.2 times as much as choosing it, and now 0.55 |
| Adopting a map cost as much | It is judged by eight splits | It had been 65% of a new leader's thread |
| 10,000 heartbeats a second said nothing, and receipts crossed them | One in 5 s, unless there is news | Sending and receipts fell from 0.21 of a core to 0.10 |
| By reading: all desktops were sorted every second, and weighed for each vacancy | Keys are read once, and a shortlist is weighed | Not measured: no stand-in may hold a seat |

**No gain:** passing over peers that have no room, and choosing who is on duty only after a change. The model of the Fleet took 2,591 samples before and 2,527 after. Its peers share no cores, and choosing among those that do was 7% of the real Fleet's deciding thread.

Not built: relaying the boundaries, which are 2 s of one port in a night; and a directory of the shuffle on other PCs, since the feed was in no profile's first rows.

### Open

- **The commit** is three long actions: the audit and the manifests, the draft that is tagged, and the record itself. On the modelled night of 60 TB they take 0.35, 0.50 and 0.45 s, and the last 1.4 s with kept state. Each part's manifest could be built as it wins.
- **Full collections** stop the leader for 1 to 1.6 s, about once a minute in a job. A concurrent collector would have to be chosen when a peer starts, for all peers. None was tried.
- In the job the survey takes a quarter of the thread, and dealing over a third, nearly all in cache misses. Dealing runs of neighbouring chunks would end that, but needs placement to keep them together.
- A review passes over all attempts some fifteen times, in one action: up to 0.8 s here.
- No snapshot fell due in these runs, only audits, which freeze the state in the same way. `admin recover` has not been tried at this size.
- The first join took 47 to 145 s, and a commit waited up to 83 s in it, while the first keepers were sent their copies.

## What follows the peers and the clock

On 4,000 real peers the thread ran for 12 s whether a job had 9,510 maps or 36,368, and we suspected reports and the homes' polls.
`bench/coordinator job` has the product's own node in each stand-in, so its reports, accounts of time, polls and inventories are real ones. Only the trunks' figures were missing, and are now sent.
It matches the real leader: 81% busy in the maps and 68% in the reduces, against 70 to 80%.

| Share of the thread's samples, % | 1,000 real peers | 4,000 stand-ins | 10,000, after the changes below, with both compilers |
|---|---|---|---|
| Dealing, the survey and sending orders | 33 | 34 | 22 |
| Results: hearing, logging and applying them | 15 | 22 | 17 |
| The store: parity and tags of the last job's output, and sweeps | 21 | 17 | 14 |
| Reports, apart from their results | 6 | 6 | 14 |
| The scheduler's reviews, the roster and the seats | 11 | 12 | 21 |

**A wrong guess:** heartbeats and polls were under a tenth. Both jobs had the same 36,368 splits, and choosing a split, finding its holders and deriving its key cost the same however many share a map.
That doesn't account for all of it. The bench's own run of 9,500 maps took the thread 10.5 s, as 36,000 had, but it was starved and lasted twice as long.
The next largest part follows neither maps nor peers: it protects the job before.

| Change | What it was |
|---|---|
| While a job runs, parity that must wait is planned once a tick. It was planned again whenever any peer finished a copy, each time with a look at 32 chunks' holders | 11% on real peers. With stand-ins, 2% before and 1.5% after |
| While a job runs, the routine sweep of objects is five times slower than it was, and that of tags half as fast. The latter now slows from 20,000 objects on | 5% on real peers. With stand-ins 6% before, and 3.5% after |
| The survey for better seats is made every 2 ms for each peer, and candidates have a list of their own | 1.5% on 1,000 real peers, and 3.5% with 10,000 stand-ins. Not measured again |
| Peers take turns to write their directory's file | 2.9% of all real peers' CPU time. Not measured again |
| [The optimising compiler](leaders-compiler.md) | Half of everything |

**Heartbeats are not relayed.** With 10,000 stand-ins, 343,000 reports in 41 s cost the thread 9 µs each, apart from their results, on a machine with four busy threads for each core. So a report a second from each fills a tenth of it.
Decoding, encoding and TLS were on other threads already. They take two thirds as much again as the deciding thread, and at 10,000 nearly as much.

### Open

- At 10,000 the thread took 0.50 ms for each of 36,000 maps. A fifth of that is reviews that pass over every peer, ten times a second. Each waits for memory, so they need arrays, or to look only at what has changed.
- Collections stop the leader for a further 15 to 30% of its thread's time. Its nursery is an ordinary peer's 64 MB, and no other was tried.
- The leader parses its own records again, and seals the keepers' pieces, on the deciding thread: 3% together.

## The Fleet's leader, profiled in its jobs alone

The profile that gave repair 17% had the pauses between jobs in it. These 576 samples are of one calm job's maps and the 5 s before, at about 0.4 ms a map, with the thread a quarter full.

| % of the thread | |
|---|---|
| Choosing maps | 8 |
| Starting them and wording their orders | 10 |
| The rest of dealing, mostly looks at peers that want nothing | 10 |
| Reports, with their results | 14 |
| The log: proposing and applying | 17 |
| The scheduler's reviews and survey | 14 |
| The store's sweeps and repair | 3 |
| In no code of ours | 13 |

No step is large enough to halve it, so **0.15 ms a map is missed** on those machines. Stand-ins on a quicker core took 0.19.
A review no longer looks at a peer that has maps in hand, whose next report tops its lease up. In the Fleet's model the thread was then 41% busy for 43, and sent 8.0 MB for 8.6.
