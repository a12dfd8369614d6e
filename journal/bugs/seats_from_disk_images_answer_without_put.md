# Seats from images of their disks answer without a put (narrowed, and open)

**Found by** a model, as fixer of restores. A model, as tester of that fix, found the restores in place and of logs that 0.2.0 began.

**How it showed.** Two seats of three were put back to images from before a put, while the third was off. They elected a leader, which answered without the put.

**Cause.** Raft counts on a voter's memory, and these had forgotten.

**Narrowed.** [The bookmark](../bookmark.md) now catches a backup that is written over the log, with or without its date; a log that an earlier release began;
a restored folder on Windows; an image of a disk that has the folder but not the bookmark; and, on Linux, an image that is started on another PC.

**Why the rest has no fix.** Take two offices. In the first, the images are made, everything is switched off, and a majority of the seats is switched on again. In the second, a put is acknowledged
after the images are made, and the same majority is put back to them, on the same hardware, while every other PC that has or saw the put is off.
Each process that runs has the same disk in both, and gets the same messages. Only the clock can differ, and the first office may have been dark for just as long.
So they behave alike. Either the second answers without the put, or the first doesn't answer, and then no office could start in the morning until every seat was on:
one PC that is broken, or whose owner is on holiday, would stop it. The same holds for any number of witnesses short of all.
A counter that no image holds, as in a TPM, would tell the two apart. The peer's account can't count on one.

**Looked at again,** allowing a fix to cost availability. The argument holds, and fixes the price exactly. A put is on a majority of the seats and three PCs, and an image can undo it on any of them.
To outlast images on *k* PCs, a start must hear *k* seats more than a majority, and for any *k* it must hear them all. But it can't know that it follows a restore, so it must do that after every dark night, and at every restart of a seat that the majority needs.

| Option | Why not |
|---|---|
| After a full stop, wait for every seat, or for a person's word | It breaks the promise that a majority is enough, each morning that one PC is off. A word that is needed daily would be put in a script, and then tells nothing |
| Wait only if the log has been idle for long | An image from last night is as old as last night's log |
| Ask the keepers, the peers and the client | Done: any one of them that is on and saw the put stops the answer. The open case has them all off |
| Something that rises outside the disk: a TPM's counter, an EFI variable, the disk's hours | Each needs rights that the peer's account doesn't have, and a virtual machine's snapshot takes them along |

**Checked a third time,** by a model that had not written the argument. It rests on two things: that the running processes have the same inputs in both offices, and that the first office must answer. It tried to break each.

| Idea | Why the two offices still look alike |
|---|---|
| Mark the log at an orderly stop, and doubt one with no mark | An image can be made of a PC that is off. And every power cut would stop the office |
| Witness each put on more PCs, or on the client | They are off in both. That narrows the case, and is done |
| Have the PCs that have the put leave word with the others | Those are off, or are put back to their images |
| Doubt only after a long dark spell | The put can follow the images by a second |
| Answer, but mark the answer as doubtful | Every answer on a morning with one seat off would have the mark |

**A fourth try** asked whether a start could wait for fewer than all, by choosing better whom to wait for.

| Idea | Why it fails |
|---|---|
| Wait only for the seats that the log's end shows as running, as in the search for the last process to fail | The image may be from a night on which the third seat was off. It came on later, took the put, and is off again. And after any power cut, one broken PC would stop the office |
| Acknowledge a put only when every seat has it, so that any one sound seat is a witness | The sound seat is off. It helps only if one is on, and then the bookmark or the keepers nearly always do already |
| Let a lease run out, so that a log which has been idle past it needs a witness | That is the long dark spell again: a weekend outlasts any lease that would catch last night's image |
| Make the client's profile a required witness | It is one already if it saw the put. Another analyst's profile did not, and can't know that |

So no fix is possible while a majority is enough. [The manual](../../docs/coordinator.md#restarts-and-restored-disks) states the limit, and says to wipe such a PC.

The put isn't lost: the PCs that have it keep it, the restored seats give way to them, and `admin recover` takes it.

**Tests.** `BookmarkTest` for what is caught. `BranchesTest.seatsFromDiskImagesGiveNoAnswerThatLacksAChange` is expected to fail.
