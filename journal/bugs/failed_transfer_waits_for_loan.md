# A transfer that had failed waited for memory

**Found by** a model, as tester of the clients, by reading; a test then showed it.

**How it showed.** While another transfer held most of the budget, one whose first piece had failed did not return.

**Cause.** Its later pieces waited for the first, and its owner for a loan, without looking for a failure.

**Fix.** The wait for a loan looks.

**Test.** `CrewTest.aFailureEndsTheWaitForALoan`, which timed out before.

**Cost.** None.
