# `--maps 9000` gave 15,000 maps

**Found** on the Fleet, in release 0.3.0.

**Cause.** Every map was given the input's size over `--maps`. A split that both floors map is in two maps, so the count rose with the share of those,
and each such map had half the output: pieces of the same size, and twice the tasks.

**Fix.** A map that keeps one band of two takes twice the input (`MapSizer`). Sizing it by the band's share of the keys would give the same count, but a band with a twentieth of them would get a few maps of twenty times the length.

**Test.** `FloorsTest.aJobThatBothFloorsMapHasAboutAsManyMapsAsItAskedFor`, which got 194 and 201 maps for 96 without the fix.
