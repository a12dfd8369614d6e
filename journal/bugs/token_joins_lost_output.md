# A token joined a job whose output was lost

**Found by** a model, as tester of leads that others had left.

**How it showed.** Every copy of an output's chunk was damaged. The repeated command exited 0 and mended nothing.

**Cause.** A token asked only whether the folder was still the job's.

**Fix.** An output with a chunk that has no copy, present or away, and can't be rebuilt, is not joined. With `--replace` the job runs afresh; without, the refusal says so.

**Test.** `AdmissionTest.aTokenJoinsNoOutputThatHasBeenLost` and `SoundJobsIT.aRepeatDoesNotJoinAJobWhoseOutputIsLost`.

**Cost.** A join looks up each chunk of the output. Damage that nobody has read yet is not seen.
