# A task's program outlived its owner's return

**Found by** a model, as tester of owners' PCs.

**How it showed.** A mapper started programs every few milliseconds. Some ran on after the peer had gone.

**Cause.** `ProcessTree.kill` listed the descendants once, and also killed the shell that would have swept up.

**Fix.** Each process is stopped, its children are killed until no new one appears, and then it dies. The worker dies last, so it adopts any child that was on its way. Nothing that it reports meanwhile counts.

**Test.** `ProcessTreeTest.noChildEscapesByBeingStartedMeanwhile`.

**Cost.** A signal and two more listings for each process.

**Left.** The tester's script often gives up in its set-up, where it waits to see two programs at once. Made to wait for one, it found no survivor in 24 returns.
