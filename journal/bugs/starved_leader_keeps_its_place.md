# A leader that ran only in bursts kept its place

**Found by** a model, as a tester.

**How it showed.** The leader's process was stopped for 450 ms of every 500. A put took 2.2 times as long, a read 2.3 and a job 4.4, for as long as that lasted.

**Cause.** Only one long silence counted, and the members grew more patient with each short one.

**Fix.** Each member measures its own stalls, and [a leader that is far worse off than the others stands down](../leader-changes.md#a-starved-leader).

**Tests.** `StarvedLeaderTest` and `StallMonitorTest`.
