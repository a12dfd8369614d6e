# Reading a SQLite file in a shipped folder failed the job

**Found by** a model, on reading its own fix for shipped databases.

**How it showed.** A script that opened a database in WAL mode from a shipped folder failed, unless it gave `immutable=1`.

**Cause.** Even a reader makes an index and an empty log beside the file. That was excused only in the top folder, and other folders were read-only.

**Fix.** A small folder is [the script's own](copy_of_shipped_folder_is_read_only.md). In a large one, a folder that holds such a database stays writable, and the reader's two files are excused there.

**Test.** `ScriptFoldersTest.aDatabaseInAShippedFolderMayBeRead`, at both sizes.

**Cost.** Beside such a database, another file that is made and removed again goes unnoticed.
