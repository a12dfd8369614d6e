# An ASOF JOIN compared every pair

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** Two million claims and a million versions of policies held their slots for tens of minutes.

**Cause.** DuckDB takes a source with no cardinality for one row, and runs so small an `ASOF JOIN` as a nested loop.

**Fix.** `FragmentSettings` sets `asof_loop_join_threshold` to 0.

**Test.** `QuerySizesIT.anAsofJoinOfAMillionRowsEnds`.

**Cost.** The cutter's own `ASOF` joins, for sorts and windows, change their method too. That was not timed.

**What failed, or was passed over.** The thresholds for joins on ranges alone are left as they are. The other method holds both sides, and a task may not spill.
