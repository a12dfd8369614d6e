# A finished map ran again though its holders were back

**Found by** a model, as fixer, by giving each scripted story 40 seeds. Shown in the simulator only.

**How it showed.** In 7 seeds, three sleepers woke 0.4 s before the rerun was ordered.

**Cause.** Their sessions had ended, and the copies of a new session count only once the log has it. The log was slow.

**Fix.** No rerun is ordered while each missing run has a holder with a session, for two minutes at most (`LostOutputs.isComingBack`).

**Test.** `NeedlessRerunsTest.soDoHoldersThatHaveToJoinAgain` has two of those seeds.

**Cost.** Up to two minutes if such a holder never lists its disk.
