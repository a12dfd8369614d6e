# A nap of its three holders made a finished map run again

**Found by** a model, as tester of the suspected bugs.

**How it showed.** With the holders asleep for up to 90 s and every copy intact, 2 of 7 finished maps ran again.

**Cause.** `LostOutputs` weighed waiting against redoing, and often waited only as long as the map had taken, or one second.

**Fix.** While any holder of each missing run may only be silent, the wait is two minutes. It is as short as before once all have said goodbye or closed their connections, or the copies are known to be lost.

**Test.** `NeedlessRerunsTest`, written by a model that did not make the fix.

**Cost.** Up to two minutes when three holders lose power or their cable together. A new leader doesn't know how earlier peers left, so it waits the two minutes too.

**On the way.** This weighs two rules against each other: never rerun a durable map because its host left, and don't wait for what can be recomputed. Two minutes covers a 90-second sleep, and bounds the wait.

**Since 0.4.0** that wait is a job's option, `--holder-wait`. As the default it [idled the whole office](../lost-runs.md).
