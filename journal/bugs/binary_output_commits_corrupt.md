# Parquet on a script's standard output committed as a corrupt file

**Found by** a model, as tester.

**How it showed.** The job exited 0, and nothing could read its part.

**Cause.** The bytes were cut into lines, which changes each CR and adds tabs.

**Fix.** Each process's first KB of output is checked against the signatures that input is checked against. Guesses from the share of odd bytes are left out, since a job may copy a dirty log.

**Test.** `TablesIT.aScriptThatPrintsABinaryFileFailsItsJob`

**Cost.** None.
