# A drain waited for absent PCs under a lowered limit

**Found by** a model, as tester: with `disk_copies=4.25` and four of eight PCs off, three drains of five did not end. In a test, eight of ten did not.

**Cause.** A recent file with one staying copy present was queued for its thin cover. That is urgent, and so was not raised to a lost copy, but it gets no copy beyond the limit.

**Fix.** It counts as a lost copy while a drain or a purge waits for it.

**Test.** `DeparturesTest.aDrainEndsUnderALowerLimitWithHalfThePcsOff`.

**Cost.** Those chunks use repair's routine share of the links, and not its urgent one.
