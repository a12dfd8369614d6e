# A pure map with a socket in `$TMPDIR` was run in full every night

**Found by** a model, as tester of [the hermetic check](impure_map_missed_by_sample.md), before any release had it.

**How it showed.** Where the peer's path was long, `multiprocessing.Manager` failed in the check alone, and the report blamed an outside file.

**Cause.** The short name of `$TMPDIR` led through the worker's `/proc`, which is closed to a hermetic script. The first version knew that, gave it the long name, and took the case for rare.

**Fix.** The name leads through the thread that starts the script. That is bound by the same rules, so the script may look into it, and it now lasts as long as the script.

**Test.** `ScriptFoldersTest.aScriptsTemporaryFolderHasRoomForASocketHoweverDeepItLies`.
