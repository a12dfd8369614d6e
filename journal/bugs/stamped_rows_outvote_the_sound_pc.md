# A job whose rows have the time of day runs its tasks without end

**Found by** a model, as tester of [the fixes that caused it](failing_tool_beats_sound_pcs.md).

**How it showed.** Two PCs lacked an optional logger, and ran a task in the same second. Sixteen tasks made 253 attempts in 32 s, and went on.

**Cause.** The two equal outputs outvoted the third PC. A rematch showed that runs differ, but the old outputs stayed, and outvoted it again.

**Fix.** Once a rematch is settled, nothing outvotes in that task.

**Test.** `SecondOpinionsTest.twoPcsThatStampTheSameSecondOutvoteNobody`.

**Cost.** None.
