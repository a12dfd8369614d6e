# `peer drain` said "safe to wipe" before the new copies had tags

**Found by** a model, as tester of recent fixes.

**How it showed.** A file's three holders were drained and wiped, and every catalogue was lost a moment later. The file was whole on three new PCs, but they had no tags yet, so it did not come back.

**Cause.** A drain counted sound copies. The tag of a repaired copy comes with the next sweep, which nothing waited for.

**Fix.** Once the copies are sound, `TagHandover` asks their holders for the tags. If any holder has an object's tag, three that stay must have it.
The catalogue alone can't tell which objects should have one, since a kept state and a purged input of a running job have none, and a drain would wait for ever for those.

**Test.** `TagHandoverTest`.

**Later.** A trim and `peer revoke` still went by copies alone, and a drain waited for a sweep, or for ever if the other holders couldn't write tags.
Now all three use `TagRelay`, which copies the sealed tag from whoever has it. A drain or a revocation takes a stand-in where holders can't write, and hands over the tags that have no object on that PC too.

At first such a stand-in could be retired a second later, because the PC that was to go still counted as one of three holders. `anotherPcStandsInForHoldersThatCannotTakeIt` showed that under one seed. Such a PC no longer counts for that.

**Cost.** Each trim asks the object's holders for its tag: about eight more messages.
