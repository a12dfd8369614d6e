# Puts were refused, and yet stored

**Found by** a model, as checker of recorded histories.

**How it showed.** 600 threads on one connection, and a nap of two seats: 207 of 4,529 puts threw `RefusedException` for files that exist.

**Cause.** The log keeps 256 answers for each caller, and refused a repeat of an older request as unavailable. The client then committed again under a new id, and heard that its lease was gone.

**Fix.** See [answers](../answers.md). No change is sent more than 256 requests ahead of an unanswered one, and an answer that has been dropped is never called a refusal.

**Test.** `CallerTest.noChangeOvertakesAStuckOneByMoreThanTheLogRemembers`, and `AnswersTest`. The simulator now holds each refusal that a client hears against the log.

**Cost.** One stuck change holds back a connection's others after 256 requests.
