# What a revoked desktop had sealed still opened in a recovery

**Found by** a model, as the developer of keepers, who left it in the journal.

**How it showed.** It was read, not run: whoever had a stolen desktop's key could seal a catalogue of their own for a keeper to offer, and revoking that PC changed nothing.

**Cause.** The opener checked the sealer's certificate, but not the list of revocations.

**Fix.** It checks the list. That alone would spoil the honest copies of every leader that is retired, so a keeper now tells the leader that its copy has a revoked sealer, and is sent a new one. Tags are sealed again likewise. For a copy that remains, `admin recover` refuses and names `--trust-revoked`, unless another has the same changes.

**Test.** `SealTest.whatARevokedDesktopSealedDoesNotOpen`, `TagStoreTest`, and `SeatsLostIT.whatARevokedLeaderSealedIsSealedAgainAndOtherwiseNotBelieved`.

**Cost.** Revoking a PC that has led sends each keeper a snapshot, one at a time, and its tags again.

**On the way.** Believing pieces from before the revocation can't work, since the sealer writes the date.
