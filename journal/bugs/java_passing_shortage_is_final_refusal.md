# The Java client called a shortage of PCs final

**Found by** a model, as tester of the clients and connectors. With one of three PCs off it threw `RefusedException`, on which the manual's loop gives up.

**Cause.** Every refusal became that exception.

**Fix.** Those that may pass are plain `IOException`s.

**Test.** `EmbeddedClientIT.aShortageOfPcsIsNoFinalRefusal`.

**Cost.** None.
