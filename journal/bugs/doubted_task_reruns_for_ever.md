# A doubted task ran again without end

**Found by** a model, as tester of the fix before.

**How it showed.** One PC had one doubt of a task, and the others two, with the same output. That PC was revoked, and the task ran 97 times in four minutes.

**Cause.** Every later output was measured against the one with the fewest doubts.

**Fix.** Once that PC is gone, an equal output takes its place. If the outputs differ, the job fails when that PC can't return.

**Test.** `SecondOpinionsTest.neitherIfItsOutputWasTheSame`.

**Cost.** None.
