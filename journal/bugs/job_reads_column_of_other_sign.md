# A job that asked for pv_100 got pv_-100

**Found by** a model, as tester of specifications.

**Cause.** [The fix for tables](minus_in_name_merges_two_columns.md) compared files with each other, but not with a job's names.

**Fix.** A name doesn't match one that differs by a sure minus, which is one that follows no letter or digit. Tables' stricter rule was rejected here, as it would stop `q1` from finding `Q-1`.

**Test.** `HeadersTest.aMinusInANameIsNoLayout`.

**Cost.** A job that wrote `age5` for `age -5` must spell the minus.
