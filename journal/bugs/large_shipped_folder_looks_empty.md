# A large shipped folder looked empty

**Found by** a model, as tester of scripts.

**How it showed.** With 201 files in `rates`, `find rates` printed none of them, and the job committed no rows.

**Cause.** A large folder or file was a symbolic link, which `find`, `grep -r` and `Files.walk` pass over.

**Fix.** Each process gets real folders with hard links to the shared files, or copies where links can't be made. That holds for archives too. A confined worker's folder now lies in its job's part of `scratch`, since no hard link crosses mounts.
A link moves a file's ctime, so the inventory makes and removes the links, or it would read every file again. The special rules for SQLite's side files are gone.

**Test.** `ScriptFoldersTest.whatIsShippedLooksTheSameAtAnySize`.

**Cost.** A link for each entry and process. A job of one map with 10,000 shipped files took 6.4, 5.9 and 6.7 s on a traced PC, against 3.8, 4.2 and 3.6 s in 0.4.0, and 4.8, 4.7 and 5.0 s with namespaces. The machine was loaded.

**Not chosen.** Real folders of symbolic links: `find -type f` would still see nothing. A write reaches the shared file through either kind of link, and the inventory notices.
