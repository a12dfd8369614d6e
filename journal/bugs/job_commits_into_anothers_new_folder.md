# A job committed into another user's new folder

**Found by** a model, as tester of the clients.

**How it showed.** Bob's job was to write /claims/extra. Ann's put made /claims meanwhile. It then held his records, and she could not remove it.

**Cause.** A reservation covered the names above it, but not their being made as parents of something else.

**Fix.** From feature level 2, no put, move, restore or job makes a missing folder for one owner above a reservation of another.

**Test.** `NamesTest.theFoldersThatAJobWillMakeAreKeptForItsOwner`, and `OtherUsersIT`.

**Cost.** Ann's put is refused while the job runs, as it would be afterwards.
