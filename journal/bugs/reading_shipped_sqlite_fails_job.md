# Reading a large shipped SQLite file failed the job

**Found by** a model, as tester of the fixes to scripts. A mapper that selected from a 21 MB database in WAL mode failed
with "Something was written in the folder of the shipped files".

**Cause.** A large file is linked, not copied. SQLite follows the link, and even a reader makes `-shm` and `-wal` beside
the original. Our new check for [writes in shared folders](shipped_folder_is_writable_and_shared.md) saw them.

**Fix.** Beside such a database, the index and an empty log are allowed, and aren't handed to later scripts. A log with
content, a changed database or any other new file still fails the task.

**Test.** `ScriptFoldersTest.aSharedDatabaseMayBeReadButNothingElseIsLeftBesideIt`.

**Cost.** In a job that ships such a database, a file made beside it and removed again goes unnoticed. A script gets
there only by resolving a link. Shipped folders, where scripts do keep scratch files, stay strict, so a database in WAL
mode inside one still needs `immutable=1`. That is a known bug.

We didn't try a hard link: making one changes the file's ctime, so each check would read the whole file again.
