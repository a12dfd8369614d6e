# Puts were refused, and yet stored, through the Java client

**Found by** a model, as tester of the clients.

**How it showed.** 1,000 threads on one connection, and a nap of two seats: 547 of 6,532 puts threw `RefusedException` for files that exist.

**Cause.** The log keeps 256 answers for each caller, and refused a repeat of an older request as unavailable. The client then committed again under a new id, and heard that its lease was gone.

**Fix.** See [answers](../answers.md). No change is sent more than 256 requests ahead of an unanswered one, and an answer that has been dropped is never called a refusal.

**Test.** `CallerTest.noChangeOvertakesAStuckOneByMoreThanTheLogRemembers`, and `AnswersTest`. The simulator now holds each refusal that a client hears against the log.

**Cost.** One stuck change holds back a connection's others after 256 requests.
