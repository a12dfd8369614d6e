# TMPDIR was too long for a socket

**Found by** a model, as tester of the fixes to scripts. On confined PCs Python's `multiprocessing.Manager()` failed with
"AF_UNIX path too long".

**Cause.** Two of our fixes each put a folder on the way to `TMPDIR`: one for the user, of 41 characters, and one for the
script, of up to 27. A socket's path may have 107 bytes, and Python needs 32 of them.

**Fix.** `ShortNames` gives the user's folder at most 12 characters and the script's 6. A worker's, which holds a Java
task's `TMPDIR`, is shorter too, and so is an attempt's.

That left too little room under a peer whose folder's path had over about 35 characters. So a script whose folder's path
has over 60 bytes now gets `TMPDIR` as `/proc/WORKER/fd/N/tmp`, which is short wherever the folder lies.

**Test.** `ScriptFoldersTest.aScriptsTemporaryFolderHasRoomForASocketHoweverDeepItLies` and
`LandlockTest.aUsersPartLeavesRoomForTheNameOfASocket`.

**Cost.** Users' folders are told apart by 62 bits of a digest, not 122. The programs that a Java task starts still get the
real path, as do scripts on macOS.
