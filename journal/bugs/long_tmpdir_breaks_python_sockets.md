# TMPDIR was too long for a socket

**Found by** a model, as tester of the fixes to scripts. On confined PCs Python's `multiprocessing.Manager()` failed with
"AF_UNIX path too long".

**Cause.** Two of our fixes each put a folder on the way to `TMPDIR`: one for the user, of 41 characters, and one for the
script, of up to 27. A socket's path may have 107 bytes, and Python needs 32 of them.

**Fix.** `ShortNames` gives the user's folder at most 12 characters and the script's 6. A worker's, which holds a Java
task's `TMPDIR`, is shorter too, and so is an attempt's.

**Test.** `ScriptFoldersTest.aScriptsTemporaryFolderAddsLittleToThePathOfItsTasks` and
`LandlockTest.aUsersPartLeavesRoomForTheNameOfASocket`.

**Cost.** Users' folders are told apart by 62 bits of a digest, not 122. A confined peer whose own folder's path has more
than about 30 characters still leaves Python too little room.
