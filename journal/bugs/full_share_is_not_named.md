# A full share gave only "No space left on device"

**Found by** a model, as tester of the operator's tools, with `--prune`.

**Cause.** The system's message was passed on bare.

**Fix.** It names the folder, and says that room is needed beside the earlier moments. Pruning first would leave a time with no backup at all.

**Test.** `BackupRunTest.aFullShareIsNamed`.

**Cost.** None.
