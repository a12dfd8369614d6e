# Suspicions that had only been read

Each was tried in a test or in the simulator, and none on real processes.

| Suspicion | Outcome |
|---|---|
| A leader with a flipped id calls a copy garbage | Shown, and [fixed](bugs/flipped_id_makes_copies_garbage.md) |
| A keeper is sent a damaged snapshot | Shown, and [fixed](bugs/keepers_keep_damaged_snapshot.md) |
| A flipped name is read until the next comparison | Known, and not tried again. [The options](unsound-pcs.md#comparing-the-seats) stand |
| A failed sync of a folder is believed on the second try | Not so for objects: `ObjectFolderTest`. A seat does sync its folder again after a failure, without a new rename. No loss was shown, as that needs a file system that fails a sync and then carries on |
| A message of over 256 MB only times out | Shown, and [fixed](bugs/long_message_times_out.md) |
| A dark floor stops the office | [Shown](bugs/dark_floor_stops_office.md), with 16 and 24 PCs: with 5 of the 9 seats it stops, with 4 it doesn't, and it goes on when the floor returns. Of two floors one must have the majority. If the other could go on alone, a cut between them would give two histories |
| A change of members stalls | Not when a seat leaves and others go with it: 0 of 90 trials. [Shown](bugs/four_lost_during_seat_move_stop_office.md), 3 of 3, when a working seat has just stood down to improve the spread, and the leader and three more of the eight lose power. It goes on when one returns. The Raft library changes one member at a time, so nine seats can only move by way of eight or ten, and [ten is worse](seat-moves.md#the-eighth-voter-again) |
| A put of a million files holds up others | [Shown](bugs/huge_put_holds_up_others.md): its last part takes 5.5 s of the seat's thread, with the JVM's quick compiler alone, and a purge 0.4 s. The other parts take 11 ms at most. It costs only time, so it was left |
| The estimate of a seat's memory is too low | Measured on a heap, with 400,000 chunks. A running job takes 40 bytes a chunk, and is weighed at 37. A stored chunk is weighed at 201, and takes 153 on a leader that has them all queued for repair, and 47 in each of up to two snapshots. So it can be a fifth too low, which the reserve has to cover. No seat was run out of memory |
| A majority of wrong clocks sets the dates | [Shown](bugs/wrong_clocks_outvote_right_ones.md): three of five that were 200 days ahead dated a change so, and the dates were right again once the clocks were. The office has no better source of time, and expires no data by it. A move to new subnets was not tried |

## Read, and left

| Suspicion | Why it was left |
|---|---|
| A rotted byte in `store/disk` stops its peer at every start | So it does, by reading. The message names the file, nothing is deleted, and the PC counts as absent. A damaged label can't be told from a newer release's |
| Over 40 long listings at once push out each other's cursors | The client starts again, and then fails with the cause. No listing is cut short |
| JDK 25.0.0 to 25.0.2 can leave a virtual thread parked for good (JDK-8369227), as the Parquet library's makers have seen | It is a hang in the JDK. The README names 25.0.3, on which the tests ran. The earlier ones weren't tried |
