# A masked element of a parameter was bound as 0

**Found by** a model, as tester of the clients.

**How it showed.** A masked array of 1.5 and a gap was bound as `[1.5, 0.0]`.

**Cause.** numpy's `masked` is a scalar whose `item()` is 0.

**Fix.** It is NULL.

**Test.** `test_a_masked_parameter_is_null`, in `python/tests/test_sql.py`.

**Cost.** None.
