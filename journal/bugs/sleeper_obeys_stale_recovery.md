# A PC carried out a recovery long after the command had failed

**Found by** a model, as tester of the operator's tools. It slept with the order in its buffer. When it woke, a working office lost all changes since.

**Cause.** An order had no expiry, and needed no confirmation.

**Fix.** The founder only prepares. It founds on a confirmation that comes within 3 s of its own answer: [When history is a tree](../branches.md), which also has the instant that is left.

**Test.** `RecoveryTest.aFounderThatSleptThroughTheCommandFoundsNothingWhenItWakes`.

**Cost.** None known.
