# Jobs of a million maps killed one leader after another

**Found by** a model, as tester of the coordinator's survival.

**How it showed.** With seats of 300 MB, the 34th job with `--maps 1000000` over one small file ended the leader, and then its successor.

**Cause.** A job was weighed by its chunks, and the leader spends memory on splits and maps.

**Fix.** `JobWeight` weighs those, at the submit and when a job is to begin. See [weighing requests](../weighing-requests.md).

**Test.** `LargeJobsTest.aJobIsWeighedByItsMapsAndWaitsForThoseOfOthers`.

**Cost.** A million maps count as 1.3 GB or more, so those seats refuse the first such job, and default ones run one at a time. No job of a million maps was run to its end.
