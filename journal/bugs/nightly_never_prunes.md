# The nightly script never removed a result

**Found by** a model, as tester of clients and connectors.

**How it showed.** After nine nights the store had nine results, where the script keeps seven.

**Cause.** [An earlier fix](nightly_prunes_by_lookalike_names.md) looked for a slash after the date, which `ls` doesn't print. Its test checked only that nothing was removed.

**Fix.** The pattern ends with the date.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence` now has eight dates, of which the oldest must go.

**Cost.** None.
