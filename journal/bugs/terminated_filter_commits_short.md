# SIGTERM to an output filter was excused

**Found by** a model, as tester of scripts.

**How it showed.** The filter got a plain `kill` after its script had ended, and the job committed without the rest.

**Cause.** A script stops its own server that way, so every such ending was excused.

**Fix.** It is now a doubt, for any writer of the output. See [the one verdict](../disturbed-tasks.md).

**Test.** `DisturbancesTest.whatMayBeThePcsFaultIsDoubted`.

**Cost.** A script whose server holds the output, and is slow to die, runs on several PCs.

**Left.** A filter that dies while its script still runs is cleared away by the shell, unseen.
