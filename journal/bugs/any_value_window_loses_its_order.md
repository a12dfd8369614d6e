# `any_value` over an ordered window took any row

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** Once a partition was spread over tasks, its `ORDER BY` was ignored.

**Cause.** A frame of the whole partition was cut as a plain total, which has no order.

**Fix.** `WindowCutter.isTotal` leaves out an `any_value` that has an order.

**Test.** `QueryPlannerTest.rareFormsAnswerAsInDuckDb`.

**What failed.** The first test used a table of 900 rows, and passed without the fix.

**Cost.** Such a partition must fit in one task, as for `lag`.
