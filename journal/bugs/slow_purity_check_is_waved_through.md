# A slow check of kept splits counted as passed

**Found by** a model, as tester of nightly use.

**How it showed.** A mapper that takes 25 s changed its output for every record. The incremental job committed the old lines after 10.2 s.

**Cause.** `PurityCheck` logged an empty verdict at a deadline, which was short just because everything was reused.

**Fix.** There is no deadline. When it would have passed, the open checks get a backup instead. A split leaves the check only once it is compared, or its input is out of reach, or it has failed on every PC present; if that leaves nothing compared, up to two more draws follow.

**Test.** `IncrementalTest.aSlowCheckIsWaitedFor`.

**Cost.** An incremental job takes at least as long as mapping its slowest drawn split.

**On the way.** The first test gave the job slow maps, and passed without the fix: the simulator runs checks ten times as fast as maps. It now slows the checks themselves. A job that could compare nothing still committed; [that was mended later](unchecked_kept_runs_count_as_checked.md).
