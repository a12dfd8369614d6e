# A range in no declared order skipped rows

**Found by** a model, as tester of outside formats. An old Polars wrote its first page's greatest value as the column's.

**Cause.** The format gives those fields no meaning without `column_orders`, but they were used.

**Fix.** They now need that, unless they are the older pair of fields, whose order is fixed. Stored ranges are [found again](../judgement-versions.md).

**Test.** `SkippingFactsIT`.

**Cost.** Such files skip nothing. A false range in a declared order is still believed.
