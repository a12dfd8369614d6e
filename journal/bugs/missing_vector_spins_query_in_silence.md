# A query didn't say that it waited for a table's deleted rows

**Found by** a model, as tester. Shown on real processes.

**How it showed.** A small table's vector of dead rows was out of reach. The query's task began again and again, and `job status` named nothing.

**Cause.** A small table is shipped to its tasks. The status looked at a shipped file's chunks, and not at its vector.

**Fix.** It uses `Splits.read`, as for any other input, so the vector's holders are also woken. So does the search for a damaged object's key. The job's pins are unchanged, since its query holds the table.

**Test.** The last step of `WakeIT`.

**Cost.** None. The task is still offered meanwhile, as for missing code, since a PC may have a copy of its own.
