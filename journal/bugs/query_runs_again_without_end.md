# A query ran again without end if its answer was out of reach

**Found by** a model, as tester of the record.

**How it showed.** A client that reached only the leader submitted its query again and again, and said nothing. The gateway gave 400 for an answer that a recovery had lost.

**Cause.** An unreadable answer was always taken for one whose PCs had just left. The gateway took any failure to read for the request's fault.

**Fix.** The fifth such answer ends the call, with the cause. The gateway gives 422 for that, and for an answer that is no longer kept.

**Test.** `UnreadAnswersIT.aQueryWhoseAnswersCannotBeReadEndsAndSaysWhy`, which failed before. The gateway's status has no test.

**Cost.** A client that is cut off from the holders for over half a minute gets an error where it waited.
