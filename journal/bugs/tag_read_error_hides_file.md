# One failed read of a holder's tags hid a file for a day

**Found by** a model, as tester of the store, on real processes.

**How it showed.** `admin recover` found nothing, and `--discard-unnamed` deleted the file.

**Cause.** A file of tags that couldn't be read counted as none until the next day's reading.

**Fix.** It is tried again every 5 s, and before each answer. Until it is read the peer says that it is unsure: the leader then deletes nothing that seems to have no tag, the report names the PC, and `--discard-unnamed` refuses.

**Test.** `TagStoreTest.aFileThatFailsToBeReadIsOwnedUpToAndTriedAgain` and `LostHistoriesTest.tagsThatCannotBeReadStopEveryDeletion`.

**Cost.** A PC with a file of tags that never reads keeps [the objects that it spoke of](bad_tag_file_keeps_garbage.md).
