# A hermetic check never ended

**Found by** a model, as tester of [the hermetic check](impure_map_missed_by_sample.md), before any release had it.

**How it showed.** A Python `Pool` whose initializer was denied its table started new workers without end. Each printed a traceback, so the task was never silent, and the job stayed at 99%.
A pure R mapper with `makeCluster` waited out its connection timeouts, and was then run in full.

**Cause.** The hermetic run came first, on the guess that a denied map fails soon, and had no limit.

**Fix.** The plain run comes first, and the hermetic one gets four times as long plus 30 s. R's ports are allowed, since Landlock can't tell loopback from other addresses.

**Tests.** `KeptRunsTest` and `ScriptFoldersTest.aScriptThatComplainsWithoutEndIsStoppedAtItsLimit`.

**Cost.** Each checked split is mapped twice. A PC that suddenly becomes that much slower causes a full run.
