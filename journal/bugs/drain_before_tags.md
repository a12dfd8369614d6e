# `peer drain` said "safe to wipe" before the new copies had tags

**Found by** a model, as tester of this round's fixes.

**How it showed.** A file's three holders were drained and wiped, and every catalogue was lost a moment later. The file was whole on three new PCs, but they had no tags yet, so it did not come back.

**Cause.** A drain counted sound copies. The tag of a repaired copy comes with the next sweep, which nothing waited for.

**Fix.** Once the copies are sound, `TagHandover` asks their holders for the tags. If any holder has an object's tag, three that stay must have it.
The catalogue alone can't tell which objects should have one, since a kept state and a purged input of a running job have none, and a drain would wait for ever for those.

**Test.** `TagHandoverTest`.

**Cost.** A drain waits for a sweep: seconds, or some minutes at 60 TB. If other holders' disks can't write tags, it waits until they can.

**What remains.** A trim and `peer revoke` go by copies alone. A trim leaves the older holders' tags, and a revocation never promised three copies.
`TagHandoverTest` has an expected failure for each.
