# In a small office a lower priority got no slot at all

**Found by** a model, as tester of jobs.

**How it showed.** A one-line job did nothing for 45 s beside a job of high priority, with 10 of 12 slots idle.

**Cause.** Lower priorities share a sixteenth of the slots, rounded down.

**Fix.** Where that is no slot, they may have one that the higher priority doesn't take.

**Test.** `ManyJobsTest`.

**Cost.** None.

**On the way.** Rounding up was the tester's suggestion. It would give a lower priority one of eight slots ahead of a higher one, which an existing test forbids.
