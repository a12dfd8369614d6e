# A bad sector in a seat's log stopped its peer

**Found by** a model, as tester of suspected faults. It stopped at every start, so its sound copies were out of use.

**Cause.** `LogFile.read` let the error out.

**Fix.** The log counts as damaged, and is set aside when the peer joins again, since an error doesn't prove that it is gone. A keeper's copy is used up to the error.

**Test.** `SeatFilesTest.aLogOrCopyThatGivesAnErrorIsNeitherFatalNorAbsent`. The tester's script had left its file system unable to take any write, so a put now rightly waited for a third PC. With that file system mended, the script fails on the last release and holds here.

**Why the script, as written, still reads broken.** It marks a block as used with `debugfs setb`, and leaves the group's count of free blocks as it was. At the first allocation the kernel finds the mismatch (`ext4_mb_generate_buddy`), and gives out no block of that group again; the image has one group.
So the peer's `seat` folder can take no new file, in the control too: `dd` gets ENOSPC there after `setb` alone, and works after `bmap` alone. The peer starts and serves, which is what the script is about. But its last step is a put in an office of three, and that rightly waits until a third PC can sync the name.
With the count lowered by one and nothing else changed, the script and its control hold. Passing it as it stands would take a second place for the log, which helps only where `seat` is a file system of its own.

**Cost.** None known.
