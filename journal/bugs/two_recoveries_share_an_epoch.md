# Two recoveries at once both said "Recovered"

**Found by** a model, as tester of the operator's tools, by reading.

**How it showed.** In the simulator, two administrators who began within a second of each other, each with a `--from` of their own, both founded an epoch.

**Cause.** An epoch's number was the clock's second, and peers tell attempts apart by that number alone. A peer also answered only one of the surveys that came while it read its copy.

**Fix.** The number has a random part, so the peers hold still for the higher one and the other is overtaken. Every waiting survey is answered.

**Test.** `RecoveryTest.ofTwoRecoveriesAtOnceOnlyOneSucceeds`, which failed at six of its eight offsets without the random part.

**Cost.** An epoch's number takes three more bytes in a message. Two administrators who reach no peer in common can still both succeed, and the later epoch then supersedes the other.
