# Parts past 100,000 lost their order

**Found by** a model, as tester of the leads that earlier testers had left.

**How it showed.** `cat` of a job with 100,001 maps and no reducers gave `part-100000` before `part-10001`.

**Cause.** Numbers were padded to five digits, and readers go by the order of names.

**Fix.** All of a job's parts have the width of its last number, and at least five digits.

**Test.** `CommitTest.partsNamesSortAsTheirNumbersDo`.

**Cost.** In such a job the first part is now `part-000000`.
