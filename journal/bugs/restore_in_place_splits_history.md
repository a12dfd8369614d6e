# A log that was restored over itself passed for the original

**Found by** a model, as tester of the seats' fixes. `cp -a` onto the old folder kept the inode and the creation time, and a second history began.

**Cause.** Only those two were compared.

**Fix.** A log whose change time is over 2 s after its date is a copy too. A restore in place that doesn't keep dates still passes, as does a log of an earlier release until its next snapshot.

**Test.** `SeatFilesTest.aLogThatWasOverwrittenInPlaceAndGivenItsOldDateIsACopy`.

**Cost.** Changing a stopped seat's owner or mode makes its log a copy.
