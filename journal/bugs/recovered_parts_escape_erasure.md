# Parts with no head escaped the list of remainders

**Found by** a model, as tester of the operator's tools.

**How it showed.** A recovery brought them back below `/recovered-trash`, and `cat` printed an erased row from them.

**Cause.** A table was found only by its head, and a part didn't say whose it was.

**Fix.** A part names its table among its sources, and is judged as any other file where no head lists it. [The decision](../sources-of-rows.md).

**Test.** `PlantedMarkerTest.aPartWithNoHeadIsListed`

**Cost.** Up to 35 bytes a part.
