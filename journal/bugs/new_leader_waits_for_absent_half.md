# A new leader waited for the absent half

**Seen:** in storms on 1,000 peers, four new leaders scheduled nothing for 5 to 9 s. Each had about 500 peers or fewer.

**Cause:** `Arrivals` took an office with under half present to be starting up, and waited while peers kept coming. A storm returns ten a second.

**Fix:** peers that have only just left don't count as usually away. See [the Fleet's storms](../fleet-storms.md).

**Test:** `ArrivalsTest.anOfficeThatHasJustLostHalfIsNotTakenToBeStartingUp`.
