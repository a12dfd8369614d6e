# A quota refused an erasure

**Found by** a model, as tester of admitted and suspected bugs.

**How it showed.** An owner at two thirds of her quota could not erase one row.

**Cause.** The job was charged for the parts that it wrote, with no credit for those that it purges.

**Fix.** An erasure's work counts against nobody, and is judged only if it outgrows the table. The new parts go to whoever paid for most of the table.

**Test.** `ErasureRequestsIT.aTextKeyIsErasedAsItIsWrittenEvenPastAQuota`, `ErasedVersionsTest.anErasureChargesWhoeverPaidForTheTable`

**Cost.** Snapshots stop sharing the rewritten parts, so an erasure can leave its payer over her quota.
