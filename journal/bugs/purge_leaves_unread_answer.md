# A purge left an unread answer

**Found by** a model, as tester of rights.

**How it showed.** A query's client was killed. After its table was purged, all the rows stayed on the PCs for an hour, in no listing.

**Cause.** A purge gave up failed jobs' work and messages, but not `KeptAnswers`.

**Fix.** A purge takes the answers that are lying unread. A query that is running keeps its answer, and the purge names it, as it does any job that still reads the file.

**Test.** `UnreadAnswersTest`. The simulator's model kept every answer until its client gave it up, so seed 6000015 failed until the model had the new rule too.

**Cost.** A client that is reading its answer at the purge gets an error. A query of over 4,096 files remembers them by their puts, so a purge of another file of such a put takes its answer too.

**What failed, or was passed over.** Giving the answer up wherever messages are erased would also have taken it from a query that was running, at the moment of its commit.
