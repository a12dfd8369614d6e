# The mappers of one task shared a working folder

**Found by** a model, as tester of the Java API and Streaming. A mapper that appended to a scratch file turned 120
records in 40 files into 2,460 lines.

**Cause.** The folders were made once for a task, and a task runs a process for each of up to 1,000 files.

**Fix.** Each process gets new folders and new copies of the shipped files, which are deleted after it. See [the
design](../scripts-share-nothing.md).

**Test.** `PackingTest`, which packs splits at random under an untidy script. It failed on the old code.

**Cost.** Shipped files of up to 16 MiB are copied and compared for each process. Not timed.
