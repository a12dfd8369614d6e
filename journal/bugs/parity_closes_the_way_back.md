# After a large put, an upgraded PC could not go back

**Found by** a model, as tester of the operator's tools. 0.2.0 refused the folder as damaged or newer.

**Cause.** A folder keeps its label if one of its newest 100 objects shows that 0.2.0 wrote there. Parity is still written in the first version, and a large put's parity is newer than its chunks, so all 100 were parity.

**Fix.** Parity, and what can't be read, is passed over, and doesn't count towards the 100.

**Test.** `RestartTest.aPcMayGoBackOneReleaseUntilTheOfficeHasMovedOn`, which now has 150 newer parity objects.

**Cost.** At feature level 1, a start reads the header of each parity object that is newer than the newest chunk.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
