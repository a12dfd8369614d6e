# A view kept the list of remainders from emptying

**Found by** a model, as tester of the operator's tools.

**How it showed.** Each view of the table was listed as an output to purge.

**Cause.** Its head noted the tables that it was planned on, as a table's does.

**Fix.** Views note none, and those of 0.6.0 are passed over.

**Test.** `PlantedMarkerTest.aViewIsNotListed`

**Cost.** None.
