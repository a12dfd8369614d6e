# --independent-keys changed the sort order

**Found by** a model, as tester of the Java API and Streaming. `-k2,2nr` with one partition field gave 5, 90, 7.

**Cause.** The partition's fields were put in front of the job's order, so that no range would divide them.

**Fix.** Ranges are cut where the start of the job's own order changes, as far as that depends on the partition's fields
alone (`KeyGroups`). A field that is cut short keeps its separator, which has a say in byte order. If the order starts
with another field, the job is refused.

**Test.** `IndependentKeysTest`. It failed on the old code.

**Cost.** Some command lines are now refused.

One conflict remains. With the separator `.`, the keys `P1`, `P1 b` and `P1.x` sort in that order, which parts the group
`P1`. The group is kept together.
