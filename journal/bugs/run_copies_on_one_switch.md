# A renewed run's live copies could share one switch

**Found by** a model, [while it shortened the nights](../night-tails.md).

**How it showed.** A run's last copy was copied to its own switch, so one cut would have run its map again.

**Cause.** A large run was always renewed beside its source. For a small one, absent holders counted as much as present ones.

**Fix.** A large run is renewed beside a source only if its present holders are on two switches. For runs, present holders weigh more, on machines too.

**Test.** `RenewalTest.theCopiesOfARenewedRunThatAnswerAreNeverAllOnOneSwitch` failed in 3 cases of 4 without it.

**Cost.** About a third of the renewals of large runs, and all their rescues, now cross an uplink. The night at full size was not timed.

**Left.** By reading, a new run's copies can share a switch if the floor's other switches have so few PCs that those are far ahead in load. Otherwise one PC would take a copy of every run.
