# An absent PC with the last copy was revoked without `--force`

**Found by** a model, as tester of untried leads. The other holders were dead, but still listed.

**Cause.** Only a leaver that was present was checked for objects whose other holders are absent.

**Fix.** An absent one is too. That takes no reading, so a stolen PC isn't kept waiting.

**Test.** `DeparturesTest.anAbsentHolderIsNeededWhileAllTheOthersAreAbsentToo`.

**Cost.** `--force` is needed while any of its objects is out of reach.
