# A job's code left no room for a small output's extra copy

**Found by** a model, as lead developer, in a search of seeds: seeds 879 and 5322 at fef237d8.

**How it showed.** Two minutes after the faults, `fsck` still called one object unprotected. It had four of its five copies in one seed, and three of four in the other, so nothing was at risk.

**Cause.** Both seeds had the same one. The store held more code than output: 3.4 MB to 0.2 MB, and 3.8 MB to 2.8 MB. Code takes all six of the copies that the disk limit allows,
and `Layout.usualLimit` also set aside room for last copies in proportion to it. That room came out of the output's share.

**Fix.** `DiskLimit.room` leaves code out of both sides of the limit. Any other layout plans 5.75 copies' worth at most, and the limit is 5.85 at least, so what is planned always fits.

**Test.** `PutTest.aSmallOutputBesideLargerCodeIsFullyProtected`, for a lone chunk and for a parity group. It replaces the test of seed 879, which any change to `core` would have moved.

**Cost.** A rescued seventh copy of code no longer takes room from the data.
