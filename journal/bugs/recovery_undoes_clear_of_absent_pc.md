# A PC that was cleared while off returns to quarantine (open: no time)

**Found by** a model, as tester of [the fix that keeps a quarantine through a recovery](recovery_forgets_quarantine.md). That fix caused it.

**How it shows.** A PC in quarantine is off from before a recovery. `peer clear` succeeds. When the PC returns, it is put back: "it was in quarantine before the coordinator was recovered". A second `peer clear` works.

**Cause.** The PC's note names an earlier epoch, so `QuarantineLeader.screen` takes it that the catalogue forgot the quarantine. A clear leaves no record that says otherwise.

**What a fix needs.** The catalogue would remember a clear until that PC has dropped its note. That was not tried.

**Test.** `SalvageTest.aPcThatHasBeenOffSinceBeforeARecoveryStaysCleared`, expected to fail.
