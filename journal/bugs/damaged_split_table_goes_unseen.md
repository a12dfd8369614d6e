# A flipped bit in a job's table of splits went unseen

**Found by** a model, reading the code.

**How it showed.** In a test, a leader with one such bit gave other splits without a complaint.

**Cause.** The table is worked out from the input and is in no snapshot, so the seats never compare it.

**Fix.** Each entry has a parity bit, and a mismatch stops the seat (`Starts`).

**Test.** `DamagedSplitsTest`. It names the new field, so it wasn't run on the old code.

**Cost.** A bit count for each look-up of a split, the risk job's too. Not timed.
