# The mappers of one task shared its number

**Found by** a model, as tester of the Java API and Streaming. Ids made of the task's number and the line's gave 3
distinct ids for 120 records.

**Cause.** Every process was told the number of the task's first split.

**Fix.** A task carries each split's number (`MapTask.split_numbers`), and each split has its own process. Several
splits of one file used to share a process, so its line count and `mapreduce_map_input_length` also showed the packing.

**Test.** `PackingTest`. It failed on the old code.

**Cost.** One more process for each split of a cut file. Under a leader of an earlier release, which sends no numbers,
mappers still share one.
