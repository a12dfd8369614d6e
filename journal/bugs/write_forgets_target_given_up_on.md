# A write went back to a target that it had just given up on

**Found by** the fault simulator, as soon as its writers carried out the product's own choices ([one model of a PC](../one-model-of-a-pc.md)).

**How it showed.** Twenty PCs of one floor answered the leader and passed no data. Each write to that floor took about 70 s to turn elsewhere, and the leader replaces an attempt that stands still for 60. The job of `CutOffFloorTest.aJobOutlastsALargeFloorOfThem` took about 550 s.

**Cause.** A target that was given up on in haste was only a suspect of the process, for 5 s. From 32 peers on, a try can last longer than that, so the write had forgotten its first three failures.

**Fix.** `WritePlan` remembers them itself, and takes them only if there is no other. That job now takes 270 s.

**Test.** `WritePlanTest.aTargetThatWasGivenUpOnIsAvoidedHoweverLongTheNextTryTakes`, and the one above.
