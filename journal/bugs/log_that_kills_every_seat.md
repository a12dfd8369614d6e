# An office whose log had a record that kills seats could not be recovered

**Found by** a model that read the causes of several such records. Refusing them at the door doesn't help a log that has one.

**Cause.** Every start replayed the record, and so did `admin recover`.

**Fix.** A seat notes which entry of its log it is replaying. After two deaths in one entry it starts without voting.
`admin recover` then refuses and names the entry, and `--before ENTRY` founds the new epoch without it and what follows.
Skipping only that record would renumber later jobs and leases. Cutting without being asked could undo changes that a seat with more memory had acknowledged.

**Test.** `RecoveryTest.aRecordThatStopsEverySeatIsLeftOut`, and `SeatFilesTest.theProcessesThatEndInOneEntryInARowAreCounted`.
On three real peers, a put of deep folders killed the last release's seats. This one, restarted whenever a peer died, stayed up from the seventh round, was recovered, and had the earlier file.

**Cost.** Two unsynced writes for each entry that is replayed. A seat that dies outside the entry, as a leader that plans a huge job does, gets no such help.
