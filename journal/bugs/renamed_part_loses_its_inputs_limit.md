# A part that was moved out of an output lost its limit

**Found by** a model, as tester of rights and quotas.

**How it showed.** Ann renamed an output's one file into the shared folder above. Bob, who could not read the input, read it.

**Cause.** The limit was on the output's folder alone.

**Fix.** Whatever is moved or restored takes along the limits that were above it. See [the design](../rights-that-hold.md).

**Test.** `ClosuresTest.aPartKeepsItsOutputsLimit`, `WhoReadsTest`

**Cost.** None.
