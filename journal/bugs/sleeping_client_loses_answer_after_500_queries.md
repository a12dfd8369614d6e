# A sleeping client lost its answer after 500 queries

**Found by** a model, as tester of the record of clients' requests.

**How it showed.** A laptop woke to "there is no job", and the answer stayed on the disks for good.

**Cause.** A query with a kept answer didn't count as in use, so its history was dropped. Every record about it was then refused, and the next snapshot lost the answer's entry but kept its rows.

**Fix.** It counts as in use. A new leader also frees the rows of queries that have no history.

**Test.** `UnreadAnswersTest.anAnswerOutlastsAnyNumberOfLaterQueries` and `anAnswerWhoseQueryAnEarlierReleaseForgotIsFreed`.

**Cost.** Up to 1,000 more histories are kept.

**What failed, or was passed over.** Freeing the rows while a snapshot loads would change state outside the log.
