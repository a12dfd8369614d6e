# `admin switch --stop` returned before the logs were ready

**Found by** a model, as tester of untried leads. With slow disks, peers that were stopped at once left logs that the next release couldn't replay.

**Cause.** The command waits until most seats abstain, and a seat said so before its new log was synced.

**Fix.** It says so only afterwards. For 0.4.0's stop, the frozen converter replays such logs.

**Test.** `SwitchTest.aSeatSaysThatItHasStoppedOnlyOnceItsLogIsReady`.

**Cost.** One sync's time.
