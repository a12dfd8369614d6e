# A script's copy of a shipped folder was read-only

**Found by** a model, as tester of the fixes to scripts.

**How it showed.** Under a peer that isn't root, `cp -rL model run; cat >run/input` failed.

**Cause.** Shared folders had lost their write bits, and `cp` keeps modes.

**Fix.** A folder or archive of up to 16 MiB and 200 entries is copied for each process, as a small file is, and is writable.

**Test.** `OrdinaryScriptsIT.aScriptsCopyOfAShippedFolderIsWritable` and `ScriptFoldersTest.whatAScriptWritesInASmallFolderIsItsOwn`.

**Cost.** Those copies, for each split. A larger folder is still shared, so its copy needs `chmod -R u+w`.

**On the way.** With its write bits, a shared folder would invite libraries to keep caches there, and each such write fails a task.
