# A writer's put went to a guest who had been shut out of the folder

**Found by** a model, as tester of the fixes to rights.

**How it showed.** Bob's job wrote a report in Ann's folder, and he shared it with Dan. Ann unshared the folder from Bob. Cat, a writer, then replaced the report with new data, and Bob and Dan read that.

**Cause.** [An earlier fix](admins_correction_opens_guests_output.md) kept a private output its owner's through a third user's put, whether or not he still had rights to the folder.

**Fix.** If he can't read the folder, the replacement is the putter's. It keeps its limit, and his grants end. Giving it to the folder's owner would have brought the earlier leak back.

**Test.** `ClosuresTest.butNotOnceHeIsShutOutOfTheFolder`

**Cost.** An administrator's correction takes such an output from its guest too. While he can read the folder it stays his, with his grants.
