# The fault simulator, and what it caught

## The problem

The scheduler had almost no tests, and its hard cases need two or three faults within milliseconds of
each other. On real processes one such run takes a minute and can't be repeated.

## Decisions

**The real `Node`, with only the doing modelled.** One hook was added to the product: a wrapper round
each coordinator, which sees records as they are applied and orders as they are sent. The cost is a
second, small copy of the fetching and storing rules. We built no other design.

**Contents are tiny but real.** An object is a list of numbered records, plus eight bytes on which
parity is really summed. A counter of records would miss a lost record that a doubled one hides, which
is just what a random map's rerun does.

**The log is the order of the model.** The first seat to apply a record hands it to the model, so a read
is checked by looking at the versions between its question and its answer. No search for a
linearization is needed.

**Each seed uses about half of the kinds of fault**, with its own rate and length of outage.

## Real bugs

A seed number holds for the simulator as it was then; most later changes deal each seed new dice.

| Seeds | What happened | Fix |
|---|---|---|
| 145 of 1,001 | A map reported between two of the scheduler's reviews, and the stale list of stragglers started a backup of it: a finished map ran again | d0036c5 |
| 304 of the same | A backup failed and was queued for retry. The original won, and the retry started. The commit cured 460 too | d0036c5 |
| 88, 508, 600 of the same | One PC that crashed every task failed a sound job. Failures were logged, but the list of PCs to avoid died with each leader. | 0b04dbe |
| 57, 77, 98 and 18 more of 1,501 | A PC that passed messages but no data gave its task up, which was nobody's fault, and got it back for ever. We opened eight of the traces, and all were this | 6418cea |
| The fair-share scenario | Of two equal jobs, the older finished 120 to 131 tasks to the other's 100 under four of five seeds. An attempt that had just freed its slot still counted, and ties went to the older job | 5b83d91 |
| 633, 796, 974 of 1,500 | Three seats: one wiped, one restarted. The leader proposed to drop the restarted one. That could never commit, yet counted at once, so two intact logs never elected anyone again | fcbb7e6 |
| 6637, 9926, 9954 of the first 10,000 | A reduce sat on a PC that could fetch nothing. Its expected time was scaled up from finished reduces that were empty, and so was endless | 5d9b971 |
| 802, 1959 of the second 10,000 | A job's last reduce landed on a PC 50 times slower, with no finished reduce to compare it with, while the other slots idled | 0eabd9a |
| 3866 of the same | One of four PCs was off while the other three changed address. It never found them again, though the leader knew where it was | 5818ecf |
| 4761 of the third 10,000 | A clone took a seat and was scrapped. The leader kept calling the clone's address, so the seat stayed vacant with the original present, and one more wipe ended a cluster of three | d147a0d |
| 5848 of a later 10,000 | A client had replaced a PC's configured address with its clone's. The clone was scrapped and the others moved, so it found nobody | A failed address now gives way to the configured one. Asking both at once (c35031f) was worse: 493 and 502 failed |

At 6a67b6d, 2 of 10,000 failed: 5848, and 9821 (see [readmission](readmission.md)). Both pass when replayed with
their fixes. The whole range has not been run since.

The fourth run of 10,000, at d147a0d, was the first clean one. Each run had new dice, and the three before
it failed 4, 3 and 1 seeds, so rarer bugs probably remain.

The fix for the wiped seat took three tries. Requiring a majority of *working* seats cured 633 and 974 but not 796,
where a new leader took the wiped seat for working because it had not been silent for long yet.
Requiring an *answer* since the restart cured all three, but waited for the next beat and so broke the
test that a restarted seat is back in 300 ms. Now the leader asks at once.

That bug was hidden at first: we let the office rest for 6 s after each wipe, and several thousand seeds passed.
The fourth row was hidden too, until bad PCs could stay bad after the faults had stopped. We had expected
most bugs in the exactly-once ledger and in failover of jobs. The seeds found none there.

Three kinds of failure were the simulator's, which had asked the impossible:

- In the first 1,001 seeds, 29 ended with clients that found no leader. The one that we opened had
  changed every PC's address, and all 29 went once one address was kept.
- Six of 1,501 failed on `fsck`'s "unprotected". The four that we opened had a PC that passed no data, in
  an office of five or six where small files want five copies. That one check is waived beside such a PC.
  In two of them repair was still creeping on, choosing the same bad target again and again; that was
  [fixed later](silent-holders.md#a-peer-that-has-heartbeats-but-takes-no-data).
- Seed 9838 wiped two holders of a chunk and left the third copy on such a PC.

## Planted bugs

Each was planted alone, and seeds 1 to 300 were run. "First" is the checks as first written
(2cfc364); only the bugs that those missed were run again (40f776e). Times are simulated.

| Bug | Seeds that failed, first | With the later checks | Lowest seed, and its time | Caught as |
|---|---|---|---|---|
| No fencing of attempts in the log | 0 | 13 | 74, at 19 s | A late attempt put out the winner |
| The same, and the leader adopts any attempt | 0 | 56 | 1, at 39 s | The same |
| Acknowledge at two copies | 300 | | 1, at 0.04 s | A put is short of copies |
| No digest check on reduces | 30 | | 5, at 45 s | The output's records are not the input's |
| Unfenced delete: garbage under an open lease | 151 | | 1, at 43 s | A put is short of copies |
| Unfenced delete: a trim before it is logged | 0 | 57 | 4, at 13 s | A copy that the log counts was deleted |
| Unfenced delete: obeyed from an ended session | 0 | 0; later 24 | 12, at 38 s | See below |
| A repeated request is applied again | 78 | | 2, at 15 s | Two answers to one request |
| A read doesn't confirm the leadership | 0 | 5 | 121, at 5 s | The name never held that during the read |
| A snapshot forgets a job's failures | 118 | | 3, at 42 s | Seats give different answers |
| Maps run again when a holder leaves | 63 | | 5, at 10 s | Promise 4 |
| Parity's coefficients in the wrong order | 15 | | 5, at 21 s | A rebuild gave the wrong bytes |
| A range misses an early map's last section | 250 | | 3, at 4 s | The output's records are not the input's |

The first checks looked only for harm, and missed five of these. A late attempt at the same task
gives a right answer anyway. A trim leaves at least four copies, so one wrong delete leaves three; and
trims were rare, one in six seeds that we counted. A stale read needs two clients on different sides of
a cut, and all were on one. So the fences are now checked where they act, clients have desks of their
own, and one fault takes all of an object's holders but one.

The delete from an ended session also survived 2,000 seeds. To do harm it must be a trim's, and be held
up until the same copy has been logged again; our network holds a message for 5 s at most. So this
fence too is now checked where it acts: the modelled disk notes which session each order came in, and which
sessions have ended. Planted again at c5c2a7d, the bug failed 24 of 300 seeds. No seed shows the harm itself.

## Reach

Seeds 1 to 300, under JaCoCo, ran 1,455 of 1,499 lines of `core.jobs`, 1,942 of 2,124 of `core.store`
and 1,709 of 1,932 of `core.seats`. That showed that no seed lost a finished reduce's output, which is
now a scenario.

## 10,000 seeds after the bands

The 300 seeds of the test suite passed, and so had 1,200 more. Of 10,000, three failed, each for its own reason. All pass at aa4c7e6.

| Seed | Cause | Fix |
|---|---|---|
| 8344 | A map of one band lost to a map of all bands, which keeps no hashes, and was compared with them all the same. The leader threw, or would have seen a dispute where there was none | A map that has lost the race disputes nothing |
| 3964 | The leader took no new connections, and it takes two seats' word to fell it. One seat had a new address, so the client most likely told only the other | After one seat's probe fails, the leader asks the others to probe |
| 9205 | The store was at six times its data, and evening out a chunk's floors needs a fifth copy for a moment. So it never began | Such a copy borrows its room. The store exceeds the limit by one object at most |

Seed 2,001,492 still fails. Repair is moving when its 120 s end, with 8 of 250 objects to go. The limit was left as it is.
The search from 2,000,000 was stopped by its time limit, so there may be others like it.

## The seeds after kept state

Of 10,260 seeds, on three builds from d26f0b3 to 0db06a0, five failed. 7,100 were plain, 400 large, 2,000 with a narrow trunk and 760 with kept state. The first row is from an earlier search.

| Seed | Cause | Fix |
|---|---|---|
| 283, at 7cb7e3e | A full disk evicted the only sound copy | [Copies are read before a trim](headroom.md#a-surplus-that-wasnt-one) |
| 3,000,737, at 0db06a0 | The model was wrong. A day had been empty, and was put again while a submit was on its way. The job rightly read it, but the model knew a run of files only by its first name | The model follows the whole run |
| 3,000,356, 3,000,390 and 3,000,612 | Protection took over 120 s on three floors | [Repair uses every floor's link](repair-order.md#three-floors) |
| 2,001,402 | A job stalled for good. Two maps ran again on a PC that passed no data, and reduces that waited for them filled every other PC's limit of attempts, so no backup could start | A map's backup goes before reduces and outside that limit. Waiting reduces no longer count against the budget of backups |

The stall is the twin of one that [the audit](outside-audit.md) found for pending maps. That fix let those past the limit, and forgot the late ones.

### 51 planted bugs

Each was planted alone at d26f0b3, under 20 seeds with kept state, 60 with bands or 150 plain ones. That is fewer than the test suite runs, as a seed with kept state takes 6 CPU seconds.

| Rules | Planted | Caught by seeds | By older tests | By checks written for them | Not caught |
|---|---|---|---|---|---|
| Reuse of kept state | 28 | 12 | not tried | 12 | 4 |
| Bands | 13 | 7 | 6 | | |
| Fences, reads, parity, copies | 10 | 7 | 2 | | 1 |

- **One check could never fail.** "No state holds a purged record" looked for each record in any stored file, and the job's own output has them all. With purging switched off altogether,
  20 seeds passed. It now looks only in what was put, and the first seed catches both bugs in purging.
- **The seeds' users never change** their code, their reading options or their name, and a state that ignores `--reducers` or `--full` still gives right lines. `StateNamesTest` and `IncrementalTest` now hold those.
- **Nothing required an impure map to be found out.** The check could be removed, or not awaited, or its verdict ignored. Nor did any seed quarantine a PC whose work was only in a kept map, or only folded into the base. These are now stories.

| Not caught | Why, as far as we can tell |
|---|---|
| A second job may name a state in use | The check that the path can be replaced refuses it too |
| A plan is accepted though its state has shrunk since | The plan is applied to the state as it then is |
| A file that was once old becomes recent again | It changes which maps are folded, and the ledger still tiles the input |
| A kept run keeps its old digest | It takes a new map with the same split numbers and the same records |
| A job commits when a part has two copies | It takes a copy lost just before the commit, and the seeds count copies that a fault destroyed. This one is a real gap in the tests |

## 10,000 seeds at 58ac0322

None failed, with [`fsck`'s long wait](bugs/mute_recipient_awaited.md) fixed. `tools/simulate 1 10000 16` simulated 168.6 hours, with the fingerprint `9becdcc5dc88580c`.
Nor did any of the first 200 from 2, 4 and 7 million, or of the first 100 from 1, 3, 5, 6, 50 and 200 million.

## In detail

### One seed

1. An office starts: 3 to 24 PCs with 1 to 3 slots each, on one or two floors. From seed 1,000,000 on it has 70 to 150,
   so that [a large office's rules](../docs/scheduling.md#in-a-large-office) apply. From seed 2,000,000 on it has 6 to 24, on two or three
   floors with a trunk of 40 to 100 Mb/s. Most jobs then claim to be [pure](../docs/scheduling.md#floors), half of them wrongly, and whole floors crash, sleep or are cut off.
   From seed 3,000,000 on, jobs are [incremental](../docs/incremental.md), while days are added, corrected, moved and purged, and jobs change. Each output must have a full run's keys
   and records, and no state may hold a purged record or a quarantined PC's run.
2. For 45 s, three clients put, read, move, remove and restore eight shared names, and submit, chain, watch,
   retry, prioritise and cancel up to four jobs at once, while an administrator grants priority and takes it back. A fourth keeps reading the name that changed last. Jobs have
   steady, random, broken or memory-hungry maps, 0 to 12 reducers, key ranges or none, and input or none.
3. Meanwhile faults strike every 0.4 to 3 s on average, the leader more often than others, and last up
   to 30 s. Each seed uses about half of the kinds below. In a third of the seeds, PCs that restart install [the next release](feature-levels.md), or go back.
4. The faults stop, and the office must converge.
5. One last fault strikes, and is not mended. A minority of the seats falls asleep with every standby; or the leader
   takes no new connections; or its clock is out by years. A change must then be made within 20 s, and be dated rightly.

| Where | Faults |
|---|---|
| A process | Crash, power cut, leaving with notice, sleep with the clock running or stopped, a wall clock that is wrong by days or decades |
| Many at once | A power cut of the whole office, a crash of 40% of it, every holder of one object or all but one |
| The network | Cuts, also one-way or with PCs that reach both sides; up to 5% of messages lost, repeated, or held for up to 5 s; changed and swapped addresses; a PC that takes no new connections |
| A disk | Unsynced log writes lost, unsynced deletes undone, slow syncs, no room, rot, every copy of a map's output destroyed, a damaged log; wiped, restored from a backup or cloned |
| One PC, for good | Has no interpreter, crashes every task, computes 50 times slower, has bits flip and stick in its tasks, or passes messages but no data |

### What is checked

Records are numbered, and the simulator knows which ones each object holds and which disks really have
it. A model of names, puts and jobs follows the log. The checks use those, and read the coordinator's
state only to hold it against them.

| Promise | Check | When |
|---|---|---|
| 1. A put reads back | Each chunk has three synced copies, counting those that a fault destroyed. A read gives what the name held at some moment during the read. A rebuild from parity, computed over GF(256), gives the right bytes | Each commit, read and rebuild |
| | A delete of a needed object leaves three copies, takes none that the log counts, and was ordered in the session that is still open | Each delete |
| 2. Each record once | The output holds exactly the records that the input held at submit, each key in its own part and in order. The job's figures and counters agree | Each job's commit |
| 3. Atomic output | In the model, the name changes in the one record that commits. Every read must agree with the model | Each read |
| 4. No needless rerun | No finished map is ordered again while a holder of its output has been awake, on a sound network, for 5 s | Each order |
| 5. Never wrong | As 2. No late attempt puts out a winner, no sound job fails, and an ended job never changes | Each record |
| One history | Every seat applies the same records with the same answers, a term has one leader, and a repeated request changes nothing | Each record |
| | Seats' states are equal, also to that of a coordinator which is rebuilt from its own snapshot | Every 23rd record |

Once the faults have stopped:

| Within | This must be true |
|---|---|
| 120 s | Every client has its answer |
| 300 s more | Every job has ended |
| 120 s more | Every chunk has three intact copies, `fsck` is clean, and a new client has read every file |
| 60 s after everything is removed | The disks hold nothing but job code, and no attempt runs |

### What the simulator leaves out

- The code that moves bytes and runs tasks is not under test here. The classes of
  [the model of a PC](one-model-of-a-pc.md) follow its rules, and must be kept in step with it.
- Faults stay inside the promises. None destroys the last readable copy of a file's chunk. One seat's log is
  lost at a time, after 6 s of calm, and a restored or cloned log is followed by 6 s more. One PC keeps
  its configured address.
- A run is too short for a peer to become lost or the trash to expire. The store's own tests cover
  those, nested folders and resumed puts; the seats' tests cover `admin recover`.
- Times in a run say nothing of real speed.
