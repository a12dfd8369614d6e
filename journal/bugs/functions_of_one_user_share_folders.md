# One user's Python functions reached each other's files

**Cause.** They shared a warm worker, and Landlock binds a whole worker.

**Fix.** On a confined PC each call has workers of its own, as [a script's job has](confined_jobs_of_one_user_share_folders.md).

**Test.** `test_a_function_cannot_write_among_the_files_of_another`, which `PythonIT` runs.

**Cost.** There each round of a model fit starts a JVM and an interpreter. This was not timed; [the earlier figures](../python-client.md) are from PCs that don't confine, where nothing changes.
Handing an emptied worker to the user's next call would win it back.
