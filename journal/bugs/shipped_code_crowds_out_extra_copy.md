# A job's code left no room for a small output's fifth copy

**Found by** a model, as lead developer, in a search of seeds: seed 879 at fef237d8.

**How it showed.** Two minutes after the faults, `fsck` still called one object unprotected. It had four of its five copies, so nothing was at risk.

**Cause.** The store held 3.4 MB of code and 0.2 MB of output. Code takes all six of the copies that the disk limit allows, and `Layout.usualLimit` also sets aside room for last copies in proportion to it. That room came out of the output's share.

**Fix.** **Open, and not tried yet.** Leaving code out of both sides of the limit should cure it. Any change to `core` gives the seed a new run, so the fix needs a scripted test.

**Test.** `SeedsTest.aSmallOutputBesideLargerCodeGetsAllItsCopies`, expected to fail.

**Cost.** None.
