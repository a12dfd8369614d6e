# A bad sector in a seat's log stopped its peer

**Found by** a model, as tester of suspected faults. It stopped at every start, so its sound copies were out of use.

**Cause.** `LogFile.read` let the error out.

**Fix.** The log counts as damaged, and is set aside when the peer joins again, since an error doesn't prove that it is gone. A keeper's copy is used up to the error.

**Test.** `SeatFilesTest.aLogOrCopyThatGivesAnErrorIsNeitherFatalNorAbsent`. The tester's script had left its file system unable to take any write, so a put now rightly waited for a third PC. With that file system mended, the script fails on the last release and holds here.

**Cost.** None known.
