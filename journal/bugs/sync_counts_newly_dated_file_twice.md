# `sync` counted a file twice once it was given its date

**Found by** a model, as tester of the clients.

**How it showed.** After `mv current.csv 2026-05-01.csv`, `sync --whole-days` exited 0 and kept both. Under `--together none`, so did a rename within a day.

**Cause.** A new file was compared only with the lost files of its own step.

**Fix.** It is compared with the lost files of its date and of no date, however the steps and parts are cut. Only those of its size are opened.

**Test.** `WholeDaysIT.aFileThatIsGivenItsDateIsStoredOnce` and `aRenameIsCaughtThoughEachFileIsAStep`, which failed before.

**Cost.** A day is held back if it has just the bytes of an undated file that the source has lost. The message says how to store both.
