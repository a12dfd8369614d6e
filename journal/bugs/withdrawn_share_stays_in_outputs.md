# A share that was taken back stayed in outputs

**Found by** a model, as tester of rights and quotas.

**How it showed.** Ann shared a folder with everyone and took that back. An output from it, moved to a shared folder, was open.

**Cause.** `share` added the name to outputs' limits, and `unshare` left it there.

**Fix.** `unshare` takes it out of the same limits, in the trash too.

**Test.** `ClosuresTest.aShareThatWasTakenBackLeavesNothingInOutputs`

**Cost.** The name also goes if it could read the input. The next `share` brings it back.

**On the way.** Keeping shared names apart from the input's readers would avoid that cost, but could not mend what 0.4.0 had widened.
