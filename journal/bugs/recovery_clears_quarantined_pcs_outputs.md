# After a recovery, a quarantined PC had "worked on no committed output"

**Found by** a model, as tester of the operator's tools.

**How it showed.** The PC's output came back below `/recovered`, the PC went back into quarantine, and `status` gave it the all-clear.

**Cause.** Tags don't say who computed a file, and an empty list was shown as "none".

**Fix.** A recovery marks the record as having gaps. `status`, its JSON and the dashboard then say that the list may lack outputs.

**Test.** `QuarantineTest.afterARecoveryNoOutputIsVouchedFor`.

**Cost.** The mark stays for good. Which recovered outputs the PC worked on is still not known.
