# A third stage mixed two outputs of the first

**Found by** a model, as tester of suspected faults.

**How it showed.** C followed B, which followed A, and read both their outputs. Another job replaced A's while B ran. C committed the new /a with what B had made of the old one.

**Cause.** The whole chain let C be admitted, but only the jobs that it named were checked when it started.

**Fix.** `Admission.checkOutputsOfEarlier` checks the whole chain. `--current-input` still means the input as it is.

**Test.** `JobsTest.aThirdStageMeansTheOutputOfTheFirstToo`, and the simulator's model.

**Cost.** Such a job now fails, and says why.

**On the way.** Checking every ancestor would refuse a chain of daily jobs once an old day was removed. So an indirect one that had ended before the submit may have no output left: `anOldLinkOfAChainMayHaveHadItsOutputRemoved`.
