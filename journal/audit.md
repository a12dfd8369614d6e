# Testing the promises on real processes

The tests here were written from the promises and the manual, by a model that had written none of the
system. The machine was a shared 32-core virtual machine at a load of 30 to 110, unless stated.

## What is promised, and what was found

| Promise | Checked by | Result |
|---|---|---|
| An acknowledged put reads back identical; fewer than three copies is a refusal | audit | Kept |
| Output has each record once, with random maps too | audit, `JobFaultsIT` | Kept |
| Output, a put of a folder and `--replace` appear in one step | audit | Kept |
| No map runs again while a copy is in reach | audit, `JobFaultsIT` | Kept |
| A job waits rather than fails, says for what, and carries on | audit, `JobFaultsIT` | Kept |
| Names are linearizable; a repeated request acts once; a name that exists or is reserved is refused | audit | Kept |
| Input is frozen at submit; a job outlives its client and any failover | audit, `JobFaultsIT` | Kept |
| A sleeper that wakes changes nothing | `JobFaultsIT`, with 90 s of sleep | Kept |
| Seats move, and a client that was off finds them | `SeatFaultsIT` | Kept |
| A dark office returns in any order | audit, `SeatFaultsIT` | Kept |
| Empty and cloned disks and changed addresses are safe | audit, both `FaultsIT`s | Kept |
| An old disk is safe | audit | **Broken**, and fixed |
| The coordinator outlives a minority of its disks | audit | **Broken** in one narrow window, and fixed |
| `admin recover` works from a log, or from a sealed copy | `SeatFaultsIT` | Kept |
| A power cut loses nothing acknowledged | audit, on nine machines | Kept |
| Last copies are repaired first, within a budget, while the job moves | `bench/exodus` | Kept |
| Memory, disk and open files stay flat | `SoakIT` | **Broken** for memory, and fixed |

## How the checker is built

Linearizability is checked by search, so the design is about keeping the search small without giving
up soundness.

- Every call stays within a "shelf" of three names. Shelves are checked one by one, and each is in use
  for 12 s, so only a few unanswered calls can pile up on it. No search has reached its limit of two
  million points, which would count as a failure.
- A job is two operations: a submit, which reserves the name and freezes the input, and an end, which
  falls anywhere between the submit and the news of it. Frozen input, reserved names and atomic commit
  then need no checks of their own.
- Each record names its put, and each part file its job, so a read is judged from its bytes alone.
- Half the clients wait only 1 s. Patient clients ride out every outage, and would never test an
  unknown outcome.

Jepsen's checkers were not tried: they would have brought Clojure into the build, and the search is a
hundred lines. A weakness: most calls are reads or refusals, because so few names
are fought over.

## Runs

| Where | Faults | Calls (unanswered) | Puts | Commits | Violations |
|---|---|---|---|---|---|
| 9 two-core machines and a client, 150 s | Power cut on all nine at once, 6 times, with unsynced writes dropped | 8,798 (142) | 426 | 133 | 0 |
| The same, 290 s | 13 partitions (by floor, three-way, one-way, and with a peer that sees both sides), 7 power cuts, 10% packet loss, clocks moved by 30 days | 21,761 (191) | 1,025 | 311 | 0 |
| Ten local clusters of 3 to 12 peers, nine of them on 2 cores, 180 s each | All of `--peers` | 20,816 (2,649) | 1,222 | 227 | 0 |
| Local, 8, 9, 5 and 12 peers, seeds 1, 2, 3 and 5, 30 to 150 s | The same | 17,171 (637) | 838 | 284 | 0 |
| Local, 3 peers, seed 4 | The same | 2,363 (126) | 114 | 18 | **A peer never rejoined** |
| The same, after the fix below | The same | 604 (245) | 22 | 2 | **No leader again** |
| Local, 4 and 9 peers, seeds 6 and 7, after that fix, 180 s | The same | 16,789 (523) | 819 | 215 | 0 |

With the coordinator's memory of answered requests switched off, as a planted bug, a 90 s run on five
peers reported a put that was refused and yet took effect.

In the partition run 22 finished maps ran again. The checker didn't know those faults, so it didn't
judge them; a floor that is cut off takes all three copies of its map outputs with it.

As a control, the nine machines were run with `fsync` made to do nothing. One power cut then left them
with no leader, still so when asked two minutes later, so the cuts did drop writes. The machines were shut down
before the checker printed its verdict. These cuts can't show a missing sync of a folder, since any
sync there saved all renames; `WritingTest` covers that order.

## Repeated before the release

A second model, which had written neither the system nor these tests, ran them from a fresh clone, at a
load of about 20 to 35. These are all of its runs. The first two ran at the same time.

| Commit | `audit --time 3m` | Faults (blackout kills among them) | Calls (unanswered) | Puts | Commits | Finished maps run again | Violations |
|---|---|---|---|---|---|---|---|
| db9c995 | 9 peers, seed 1 | 157 (72) | 13,345 (189) | 589 | 204 | 0 | 0 |
| db9c995 | 12 peers, seed 11 | 221 (120) | 11,708 (217) | 513 | 189 | 1 | 0 |
| 8bea3a8 | 9 peers, seed 1 | 182 (81) | 13,493 (235) | 593 | 208 | 4 | 0 |

The checker allows a rerun if three or more peers were out during the job. It doesn't check that they
were that map's holders; the simulator does. Between the two commits the product changed in one help text.

At db9c995, `deskfarm demo` gave the exact answer, and both cases of `JobFaultsIT`'s 90 s sleepers passed.

Commit a41bbb2 replaced a test which required success from a script that leaves an idle process holding
its output. That test was wrong: with the code before, `(sleep 4; echo late) & cat` succeeded without its
last line, and now it keeps it. The new test fails on the old code. It had stopped checking that the
process is killed, which 55099db restored.

## One old disk split the seats

Three seats. In the tenth of a second between the kills of a blackout, seats 1 and 2 elected 1 in term 11 and
committed an entry. Seat 1 then got an old disk. On restart, seats 0 and 1 elected 0, in term 11 again,
while seat 2 was running but had only just left its dormant wait. Raft takes two entries with one term
and index to be equal, so seat 2 kept its own and went on voting with a different history. The leader
refused it as a peer for good. No client's answer was affected in that run, but in the simulator the same
order of events lost an acknowledged change at the first seed. The manual had said that this takes a
majority of old disks: it takes one, and a seat that lags.

The guard against old disks rested on the newest commit that a peer had seen, which is saved up to a
second late. The log itself is synced, so it is the better witness. Now a log found on disk says where it
ends, and the others withhold votes from older logs for up to 4 s. A woken log also skips up to 10,000
terms at random, so that a forgotten term isn't used twice.

The first version of that fix stalled at least ten of 300 simulator seeds: MicroRaft doesn't take up the
term of a refused pre-vote, so the best log, if it had drawn a lower term, never won. With that mended,
all 300 pass. What remains: if the only intact holder of a commit isn't running, the others can't know.

## A disk lost while a seat rejoins

Three seats again. Seat 1 restarted, and the leader, 0, removed it so that it could join as a new
member. About 0.15 s after 1 returned, seat 2 was killed and given an old disk. The logs, read afterwards,
show the deadlock: 0's ends with the voters 0 and 2, and so it needs 2; 1's is shorter, so 0 won't vote
for it. Nothing is lost, but it takes `admin recover`, which was not tried on these disks.

Adding the new member before removing the old is no better, since four voters with one lapsed can't
lose another either. A restarted seat now [keeps its identity](readmission.md).

## Peers grew by 13 MB a minute

`SoakIT` failed: over 163 rounds, seven peers went from 0.96 GB to 3.12 GB in all, while threads, open
files and disk were flat. It looked like a leak, but one peer's histogram showed 20 MB left of an old
generation of 183 MB. The serial collector had been expanding it, with no full collection, towards
the 2 GB limit. (Taking the histogram collected that one peer, half-way through.) A peer now collects when its heap
is over twice what last survived, plus 32 MB. A lower `-Xmx` would not do, as a seat may need the room.

With that, the same test passed, over 189 rounds. Medians of the second and the last fifth, for the
seven peers that never restart:

| | Before: early, late | After: early, late |
|---|---|---|
| Peers' resident memory | 1.73 GB, 2.96 GB | 1.39 GB, 1.62 GB |
| Workers' resident memory | 2.36 GB, 2.41 GB | 2.41 GB, 2.45 GB |
| Open files | 375, 314 | 362, 302 |
| Threads | 284, 305 | 271, 300 |
| Disk, all 12 peers | 22 MB, 17 MB | 29 MB, 16 MB |

The peers' memory still rose by 16%, and we don't know where. It was level over the last ten minutes,
but half an hour can't rule out a slow leak.

## The exodus

`bench/exodus`, 8 GB on 24 peers, one run at a load of about 100. Seven peers left within 10 s, as the
maps ended.

| Seconds after the first left | Job | New copies of objects left with 0 copies | with 1 | with 2 or more |
|---|---|---|---|---|
| 4 | 70% | 0 | 0 | 0 |
| 12 | 71% | 1 | 7 | 0 |
| 19 | 73% | 2 | 16 | 0 |
| 30 | 83% | 2 | 16 | 0 |
| 46 | committed | 2 | 16 | 0 |

The answer was right, and no finished map ran again. `repair_bytes` was 387 MB, map outputs included.
Over the whole job, the copies of input and parity took 0.3% of the busiest port, and 2.3% of the trunk
for those that had to cross. With four copies of each chunk this exodus leaves little to repair, so the budget never
binds; `RepairTest` is what shows it holding under pressure.

## In detail

### What `deskfarm audit` does

Eight clients put, get, list, move and remove files and folders, and submit and cancel jobs, on a few
names at a time. The job sends each numbered record to a random reducer. Half the clients give up after
1 s, which leaves calls whose outcome is unknown. All of it happens in a new folder, `/audit-…`, which
is removed if all was well.

With `--peers`, faults come in spells of one to four: crash, leave, sleep, cut, wipe, an old disk put
back, and every peer killed. They hit the leader, up to a majority of the seats, or any peers. A spell
costs at most two disks (one, with fewer than five peers), and the next waits for repair.

| It exits 1 if | Promise |
|---|---|
| A read gives bytes that no put wrote, or a name can't be read once the faults have stopped | 1 |
| An output lacks or repeats a record | 2, 5 |
| An output lacks a part file | 3 |
| No order of the calls, one at a time and within their real times, explains the answers. An unanswered call may be placed at any time after its start, or nowhere; a refused one must have had no effect | 1, 2, 3 |
| A finished map ran again, though fewer than three peers were out during the job. Checked only with `--peers` | 4 |
| A job fails, one submit makes two jobs, or a peer stops by itself or never rejoins | 5 |
| Jobs or repair are unfinished 2 minutes after the faults stop | 1, 5 |

It then keeps `history.txt`, with every call and fault, and the peers' logs. The seed draws the calls
and the faults, but timing is real, so a run doesn't repeat exactly. Files are small, up to 2 MB.
`HistoryTest` and `ContentTest` check the checker on doctored histories.

### Failures known from other systems

| Failure | Test |
|---|---|
| A random map runs again, and rows are doubled | `JobFaultsIT.aRandomMapsOutputIsDestroyedAfterHalfTheReducers` |
| Two attempts commit | `JobFaultsIT.aMapperAReducerAndTheLeaderSleepAndChangeNothingWhenTheyWake` |
| A finished job runs again after a failover | `RetriesTest.losingTheLeaderAroundTheCommitLeavesOneJobWithOneOutcome` |
| Workers hash a key differently | `JobFaultsIT.pcsWithOtherLocalesAndHashSeedsStillReduceEachKeyOnce` |
| A write is acknowledged after sealing | `WritingTest.whateverIsAcknowledgedReadsBackThoughWritesRaceWithCancels` |
| A missing spill is taken as empty | `ShuffleFaultsTest.aSpillThatIsEmptiedOrCutShortFailsTheAttempt`, `aPieceThatIsGoneIsNotTakenAsEmpty` |
| A record doubles at a chunk's edge | `ExactlyOnceTest.linesOfEveryEnding`, `rowsInOtherEncodingsAndGzip` |
| A quoted line break is cut | `ExactlyOnceTest.rowsWithQuotedLineBreaks` |
| A byte order mark joins the first record | The same, with and without a mark |
| A script's truncated output succeeds | `BrokenScriptsTest.aMapperThatLeavesInputUnreadFailsUnlessItMeansTo`, `aMapperThatExitsHalfWayFailsWithItsLastWords` |
| A script's pipes deadlock | `BrokenScriptsTest.floodsOnBothPipesBeforeAnyInputIsReadDoNotDeadlock` |
| Old and new leaders both delete | `ReconcilingTest.anOldLeadersDeleteCannotAddToANewLeadersTrim` |
| A copy is deleted before its successor is safe | `RepairTest.aDestinationThatDiesCostsNoCopy`, `ReconcilingTest.aTrimIsVoidIfAKeeperLostItsCopyFirst` |
| Deleted data returns | `ReconcilingTest.deletedDataDoesNotReturnWithItsHolder` |
| Corruption passes as healthy | `OrdersTest.aDamagedOnlySourceIsNotCopiedAndHealsWhenAGoodOneReturns` |
| A power cut loses acknowledged data | `WritingTest.eachHolderSyncsFileThenNameBeforeItAcknowledges`, `ConsensusTest.anEntryCommitsOnlyOnceAMajorityHasSyncedIt` |
| A paused leader starts a repair storm | `ClocksTest.aLeaderThatWasPausedBlamesNobody` |
| A damaged log blocks a restart, or votes | `SeatFilesTest.aTailTornAtAnyByteIsCutOffAndTheLogGoesOn`, `DisksTest.aDamagedLogDoesNotVote` |
| A clock jumps | `ClocksTest.wallClocksThatJumpByAMonthDisturbNoTaskAndExpireNothing` |
| Two machines have one identity | `SeatFaultsIT.aClonedDiskNeverCountsAsAnotherCopy`, `DisksTest.aClonedDiskVotesOnce` |
| An address is reused | `JobFaultsIT.twoPeersSwapAddressesInMidJob` |
| Departures use up retries | `RetriesTest.tenEvictionsOfOneTaskDontFailItsJob`, `aMapThatAlwaysThrowsFailsItsJobAfterFourTries` |
| Reducers starve a map | `RetriesTest.waitingReducersNeverStarveARerun` |
| A disk fills in mid-write | `WritingTest.aDiskThatFillsMidWriteStopsAtTheReserveAndKeepsNothing` |
| An open file can't be renamed | `WritingTest.filesInUseAreTriedAgain`, `SeatFilesTest.aRenameThatFailsForAWhileOnlyDelaysTheSync` |

### A local cluster's traces

An event with nothing to do, such as the crash of a stopped peer, is no error. One peer's events never
delay another's.

A cut stops the peer's network threads, within 0.2 s. Its tasks, disk and timers run on, and it finds
everyone silent, as they find it. Unlike with a pulled cable, the kernel still accepts connections for
it, and what was sent meanwhile arrives straight after the heal unless the sender has given up.

`examples/traces/` has four traces for 12 peers:

| File | What it plays |
|---|---|
| `typical-hour.csv` | An ordinary hour in one minute: a nap, a departure and a crash |
| `exodus.csv` | 5 pm: a third of the peers go within 10 s, half of them without notice, and return two minutes in |
| `sleepers.csv` | Three peers sleep for 20 or 90 s, the first leader among them |
| `storm.csv` | Every 20 s, 15% leave and 5% sleep; a third go home from 9 s on, and return at 200 s |
