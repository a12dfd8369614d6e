# A witness counted as part of the first building

**Found by** a model, as tester of the store. An office whose first building names no site still stopped when that building went dark.

**Cause.** A witness got a floor of its own but no site, which is also what the first building has. So the plan saw two sites, and spread the seats by floor.

**Fix.** `FailureDomains.place` gives a witness that names no site one of its own. The seats, the keepers and `status` all ask it, so witnesses that have already joined are mended too.

**Test.** `MajoritiesTest.aWitnessIsNotInTheSiteThatHasNoName` and `StatusTextTest.aWitnessIsAThirdSiteButNoSecondOne`.

**Cost.** None.

**Wrong turns.** Counting it as a site everywhere would have had `status` call the only building of a two-floor office vital.
