# A PC that was cleared while off returned to quarantine

**Found by** a model, as tester of [the fix that keeps a quarantine through a recovery](recovery_forgets_quarantine.md). That fix caused it.

**How it showed.** A PC in quarantine was off from before a recovery. `peer clear` succeeded. When the PC returned, it was put back.

**Cause.** The PC's note names an earlier epoch, so the leader took it that the catalogue had forgotten the quarantine. A clear left no record that said otherwise.

**Fix.** The catalogue remembers who has been cleared since the last recovery, and their notes don't count. A recovery forgets that list, since the lost history may have undone a clear.

**Test.** `SalvageTest.aPcThatHasBeenOffSinceBeforeARecoveryStaysCleared`.
