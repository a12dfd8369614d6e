# A sleeping client's `rm` ran twice

**Found by** a model, as checker of recorded histories.

**How it showed.** The client slept before its answer came. After 10,050 other commands it woke and repeated `rm --purge`, which destroyed a newer file of that name.

**Cause.** The log remembers 10,000 callers, and took one that it had dropped for a new one.

**Fix.** See [answers](../answers.md). A change carries a stamp, and one that is older than the newest dropped caller's last change is answered as forgotten. The command exits 3.

**Test.** `AnswersTest.aDroppedCallersRepeatIsNeitherMadeNorRefused`, and `CallerTest`.

**Cost.** One round trip before a command's first request.
