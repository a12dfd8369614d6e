# A PC that had been off since a recovery was called safe to wipe

**Found by** a model, as tester of the operator's tools, on real processes.

**How it showed.** A laptop had the only copy of a put that the recovered catalogue lacked. `peer drain` said that it was safe to wipe, and `admin recover` hadn't named it.

**Cause.** [The earlier fix](drain_ignores_unnamed_objects.md) waited for an absent PC only if some present PC had an unnamed object.

**Fix.** An absent PC is waited for from a recovery until `--discard-unnamed`. `admin recover` names the PCs that did not answer, even if it finds no loss.

**Test.** `SalvageTest.aPcThatHasBeenOffSinceTheRecoveryIsNotSafeToWipe`.

**Cost.** Until then, revoking a PC that was destroyed needs `--force`.
