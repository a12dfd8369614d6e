# Gathered pieces filled their home's heap

**Found by** a model, as tester of the limits. Shown on real processes, with heaps of 256 MB.

**How it showed.** A job of 9,000 maps and 10,000 reducers, on 30 MB, left three peers collecting garbage without end. Once, two of them exited.

**Cause.** `FetchPlanner` kept a map entry and an extent for every run times every range of the PC: 110 bytes each, which no admission counted.

**Fix.** [A run has one number](../overload.md#a-homes-account), and the pieces' places lie in blocks among the pieces. The same peers now have 43 MB in use at 750 maps.

**Test.** `PiecePlacesTest`, and in `FetchPlannerTest` a count of lookups and 200 random histories. They test classes that the fix brought, so it is the script that failed without it.

**Cost.** 36 bytes of scratch space for each piece, and 2 kB of heap for each range. A reduce reads its places back before it starts.
