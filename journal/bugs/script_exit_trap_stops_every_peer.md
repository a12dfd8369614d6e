# A script that signalled its group stopped every peer

**Found by** a model, as tester of the Java API and Streaming. A mapper with `trap 'kill 0' EXIT` stopped five peers of
five, one after another.

**Cause.** Scripts ran in the peer's process group. The peer took SIGTERM for a departure, which never counts as a
failure, so the task moved on to the next PC.

**Fix.** Each script starts under `setsid`. A worker leaves the peer's group before its first task that can start
programs. The local cluster and the outside audit now signal a peer's descendants too. See [the
design](../scripts-share-nothing.md).

**Test.** `WorkersTest.aSignalToAScriptsGroupReachesNeitherItsWorkerNorItsPeer`. It failed on the old code.

**Cost.** A signal to the peer's group alone no longer freezes scripts. PCs need `setsid`, from util-linux. The tester's
job now fails, since its script kills itself. macOS is unchanged.
