# sync counted a renamed file twice

**Found by** a model, as tester of tables.

**How it showed.** After a rename at the source, the store had both names.

**Cause.** `sync` adds by default, and never compared a new file with those that the source has lost.

**Fix.** A day is held back if a new file has just the bytes of a lost one of that day. Moving the stored file was rejected, since two days can have equal bytes.

**Test.** `WholeDaysIT.aFileThatIsRenamedWithinItsDayIsStoredOnce`.

**Cost.** Such a file is read back. A file that is renamed and edited, or renamed to another day, still needs `--delete`.
