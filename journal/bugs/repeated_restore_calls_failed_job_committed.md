# A repeated restore called a failed job committed

**Found by** a model, as tester of the operator's tools.

**How it showed.** Somebody ran a job between two tries of a restore. The second try, with a later moment, put a report of the same number in its place.

**Cause.** The moment's last job was compared with the cluster's counter, which the new job had raised.

**Fix.** It is compared with the numbers that were set aside, and a report never replaces another. The second rule covers a restore that 0.4.0 began, which recorded no numbers.

**Test.** `RestoreStepsTest.aLaterMomentNeverClaimsTheNumberOfAJobThatRanHere`.

**Cost.** Such a cluster can finish only the earlier moment. If that has been pruned, it must be founded again.
