# Driving MicroRaft from one loop

MicroRaft 0.9 can run inside the simulator, but reading its source showed five things that did not
suit a peer whose one deciding thread must never wait, on disks that a job keeps busy. `Consensus`
works round each, with some of the library's inner classes. The version is therefore pinned, and
`ConsensusTest` and the seeded runs must pass before it is raised.

| In the library | What we do |
|---|---|
| A write is taken to be durable when the store's call returns | The store only queues. Votes and acknowledgements wait for the sync, and the leader counts its own copy after its own |
| Time-outs are whole seconds | All its timers but retransmission are dropped. Our beats decide, and its clock moves only when we give up on a leader |
| A lagging member is found by going back one entry per round trip | A refusal carries the end of the member's log |
| `changeMembership` allows two learners, one change at a time | Membership entries are proposed directly, with at most one voter changed |
| An even group commits on half of its voters | See below |

As a check on the harness, acknowledgements and votes were sent without waiting for the sync: 40 of
400 chaos seeds then failed, against none.

## Half of an even group

Seats pass through six and eight voters at every move. Committing on half is safe for a fixed group,
since an election needs more than half. It is not across a change. With voters A, B, C and D, leader A
appends the removal of D and reaches nobody. B is elected by B, C and D, and commits with D. A, for
whom the group is A, B and C, is elected by C, and overwrites that commit. So a leader of an even
group holds back the acknowledgements of its first entry until a true majority has it, after which A
can't win. This came from reading the source; `ConsensusTest` plays the sequence, and fails
without the guard.

## Snapshots

Writing a snapshot in line with the log would stop commits on every seat at once, since all take it
at the same index. With 150 MB on a shared disk, the worst sync during the write was 734, 166 and
417 ms in line, and 44, 97 and 73 ms with a second thread that writes a new log and then takes over
the entries added meanwhile.

Two snapshots close together can move the head of the library's log backwards. So ours, which are spaced by
bytes, keep 4,096 entries away from each other and from the library's own.

## A second reading

The 0.9 sources (node, log, state, handlers, snapshot collector) were read again against `core.seats`, and
`peer.seat` against what the JDK's file calls promise. Nothing was run on Windows.

| We assumed | In fact | Test |
|---|---|---|
| A stored log always fits the library's | It is a ring of 9,505 entries that loading fills without a check. A log whose compactions failed, as on a nearly full disk, is longer, and would have lost its head. The ring is now sized from the log | `ConsensusTest` |
| A failure to take or restore a snapshot stops the peer | Every handler catches and logs it. After a failed restore, the log and commit index have already moved on, so the member would have voted with the wrong state | `ConsensusTest` |
| `Files.exists` says whether the log is there | It is also false on any error, so an unreadable log passed for an empty disk | `SeatFilesTest` |
| Only an `IOException` interrupts a write | After anything else, such as no memory for a direct buffer, the executor drops the batch and goes on. The next sync would have vouched for a log with a hole | `SeatFilesTest` |
| A rename is durable on Windows without a sync | `ATOMIC_MOVE` doesn't promise to write through, and a received snapshot was acknowledged with no sync after it. The renamed file is now synced | None; by reading |
| The seat's folder, and a rename by a process that then died, are on the disk | Nobody had synced them. Loading now does | None; by reading |

Found sound:

- Every success answer, also for entries that are already committed and for a snapshot, waits for our sync.
  The flush task is the only thing that the library submits, and we drop it.
- A follower prepares only the first uncommitted membership of a message. A leader never has two.
- An even group needs a true majority while a membership is uncommitted, so the reign's first entry is the
  only gap in its half quorum.
- Standbys grant votes, which a promotion that they haven't yet heard of needs. Only voters are counted.
- A snapshot's parts are dropped when the term changes, so parts from two leaders never mix.
- A failed `force` is followed by writing the same bytes again, so it doesn't matter that Linux may have
  marked the pages clean. `force(false)` covers the file's length.

Left as it is: a read error in the log (a bad sector) stops the peer at each start, where a bad checksum
only costs it its vote.

## Wrong guesses

- **Believing other peers about the newest commit.** At first a client adopted the newest position
  that anyone mentioned. In the test where an old disk and a lagging one elect a leader, the client
  heard that leader's later term while searching, forgot its own position, and was served without its
  acknowledged change. A process now advances its position only through a leader that has checked the
  last one. Hearsay is used only to withhold votes.
- **That a quick election is a quick failover.** On real processes a leader that gave notice was
  replaced in under 60 ms, yet the client waited 70 to 448 ms, and up to 1.1 s for a frozen one: its
  request had died with the leader, and nobody told it. A leader now tells recent callers of its
  successor, and a caller that is not answered asks the other seats early. The waits became 64 to
  131 ms, and 640 to 711 ms.
