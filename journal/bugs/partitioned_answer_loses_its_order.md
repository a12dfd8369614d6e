# A partitioned answer lost its order

**Found by** a model, as a tester of SQL.

**How it showed.** Months were downloaded as 1, 10, 11, 12, 2.

**Cause.** Files were taken in the order of their paths. The partitions' columns were also sorted upwards, whatever the statement said.

**Fix.** Downloads and `head` take an answer's parts by their numbers, and an `ORDER BY` that starts with the partitions stays as it is. Any other order holds only within a partition, as the manual now says.

**Test.** `StoredAnswersIT.partitionsAndSnapshotsChangeNoAnswer`.

**Cost.** None.
