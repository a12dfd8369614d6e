# A background process that fails can leave a partial output

**Found by** a model, as tester of the day's fixes.

**How it showed.** With `exec > >(python3 filter.py)`, a filter that crashed within 100 ms of its script's end left 25 of 100 records, and the job committed. So did a slow filter that fed a second one.

**Cause.** The first look for writers came after 100 ms, and only filters that held the task's own pipe were judged.

**Narrowed,** in `Leftovers`:

- Filters are noted at the moment that the script ends.
- So is whatever feeds one, found by following the pipes back from the output. We had thought that this looks like a helper that talks to its script over two pipes, but no filter reads such a helper's pipe.

A third rule counted the pipe's bytes, and failed the attempt if output came late and all who could have written it failed. It failed a sound `{ ...; grep -c X f; } &`, and [was deleted](../one-pc.md).
What is left gives the lines of a plain pipeline.

**Why the rest can't be fixed without failing sound jobs.** In each row the two scripts differ only in what their authors meant, so even a tracer would give both one verdict.

| Loses records | Is sound | What the system sees |
|---|---|---|
| `exec > >(filter)`, which crashes before the script ends | `tee >(grep X && date)`, with no match | A child reads a pipe and exits with 1. The shell collects that status, and exits with 0 |
| `work &`, which fails before it writes | A heartbeat that ends with 1 once its script has gone | An orphan holds the output, and exits with 1 |

One that wrote before the script's end, or beside others that succeed, is judged like the second row, since a pipe doesn't say whose its bytes are. Failing them all [was tried, and failed sound jobs](heartbeat_fails_whole_output.md).
A script that waits for each process that it starts, or uses a pipeline with `pipefail`, is safe.

**Test.** `ScriptRunTest.aWriterThatFailsAfterItsScriptHasEndedFailsTheAttempt` and `aHeartbeatIsNotBlamedForWhatOthersWrote`. `ShellsTest.aStatusInTheBackgroundCountsForAsLittleAsOnOnePc` compares the rest with a plain pipeline.

**Cost.** A filter whose error [does no harm](grep_with_no_match_fails_job.md) must be waited for.
