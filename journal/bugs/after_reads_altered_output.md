# A follower read an output that had lost a part

**Found by** a model, as tester of jobs.

**How it showed.** While a job waited under `--after`, one part of the output that it was to read was moved away. It committed 750 of 1,000 records.

**Cause.** `Admission` asked only which job the folder began with, though the catalogue also knows whether its files have changed.

**Fix.** It asks both. The exception is a reader of a later output that lies inside the earlier one. The check now also covers stored files that the submit ships, where the tester had seen another job's replacement taken in silence.

**Test.** `JobsTest.aFollowerIsRefusedAnOutputWhoseFilesHaveChanged`, and `anOutputInsideAnEarlierOneMayBeFollowed` for the exception. `aFollowerMayNotShipAnotherJobsReplacementOfAnOutput` has the shipped files.

**Cost.** Any change to the folder counts, even a note beside the parts, or a part that was moved back. `--current-input` settles it.
