# A nested column crashed every query

**Found by** a model, as tester of outside formats. Even `count(*)` ended in a stack trace.

**Cause.** A plan's scan lists the columns that can't be read too, and skipping looked them up past an array's end.

**Fix.** Skipping knows nothing of those columns.

**Test.** `SkippingFactsIT`.

**Cost.** None.
