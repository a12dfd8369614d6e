# A discard deleted whole files whose tags a revoked leader had sealed

**Found by** a model, as tester of the operator's tools, on real processes.

**How it showed.** The destroyed leader's PC was revoked. `admin recover --discard-unnamed` passed over its tags, advised `--trust-revoked`, and deleted the file in the same run.

**Cause.** The discard was refused for tags that couldn't be read, but not for those that weren't believed.

**Fix.** It is refused while an object has tags and none of them opened. The message names `--trust-revoked`, and the holders to switch off instead.

**Test.** `SalvageTest.nothingIsDiscardedWhoseTagsWerePassedOver`.
