# A task's `chmod` of a large shipped file reached the next task

**Found by** a model, as tester of the clients.

**How it showed.** A later task on the same worker found the mode that an earlier one had set.

**Cause.** Tasks get hard links to one file, and links share a mode.

**Fix.** A file gets its first mode back whenever it is linked. Failing the task was rejected, since scripts run `chmod +x` on what they shipped.

**Test.** `ShippedFilesTest.aTasksChangeOfALinkedFilesModeDoesNotReachTheNext`, which failed before.

**Cost.** One more `stat` for each link. Windows has no such modes, and its read-only mark is not put back.
