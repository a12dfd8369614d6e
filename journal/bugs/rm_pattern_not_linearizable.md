# `rm` of a pattern left a match behind

**Found by** a model, as tester of clients' histories.

**How it showed.** `mv /d/x/f /d/y` and `rm -r '/d/*'` ran at once. Both exited 0, and /d/y was left, which neither order gives.

**Cause.** The pattern was matched while the move was still ahead in the log. Applying the removal checked that its matches were there, not that they were all.

**Fix.** The match is made behind the barrier: see [deciding in turn](../deciding-in-turn.md).

**Test.** `NamesTest.aPatternMatchesWhatTheChangesAheadOfItLeave`.

**Cost.** The log drains before each removal by pattern.
