# A waiting query failed at a switch

**Found by** a model, as tester of upgrades and the operator's tools. `sql --after JOB --output` exited 1, and was never submitted.

**Cause.** Only the wait for a submitted job was handed over. `sql` waits by itself, for earlier jobs and for an answer to print.

**Fix.** Until it has submitted a stored answer or begun to print one, the whole command may be run again by the new release.

**Test.** `SwitchIT` has a query waiting across the switch.

**Cost.** A printed query that was running is asked again, and the first one runs on with nobody to read it.
