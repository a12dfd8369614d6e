# A background process that fails can leave a partial output (narrowed, still open)

**Found by** a model, as tester of the day's fixes.

**How it showed.** With `exec > >(python3 filter.py)`, a filter that crashed within 100 ms of its script's end left 25 of 100 records, and the job committed. So did a slow filter that fed a second one.

**Cause.** The first look for writers came after 100 ms, and only filters that held the task's own pipe were judged.

**Narrowed,** in `Leftovers`:

- Filters are noted at the moment that the script ends.
- So is whatever feeds one, found by following the pipes back from the output. We had thought that this looks like a helper that talks to its script over two pipes, but no filter reads such a helper's pipe.
- If output comes after the script's end, and every process that can have written it fails, so does the attempt. The pipe's bytes are counted for this, so that a slow reader can't make the script's own output look late.

**Why the rest can't be fixed without failing sound jobs.** In each row the two scripts differ only in what their authors meant, so even a tracer would give both one verdict.

| Loses records | Is sound | What the system sees |
|---|---|---|
| `exec > >(filter)`, which crashes before the script ends | `tee >(grep X && date)`, with no match | A child reads a pipe and exits with 1. The shell collects that status, and exits with 0 |
| `work &`, which fails before it writes | A heartbeat that ends with 1 once its script has gone | An orphan holds the output, and exits with 1 |

One that wrote before the script's end, or beside others that succeed, is judged like the second row, since a pipe doesn't say whose its bytes are. Failing them all [was tried, and failed sound jobs](heartbeat_fails_whole_output.md).
A script that waits for each process that it starts, or uses a pipeline with `pipefail`, is safe.

**Test.** `ScriptRunTest.aWriterThatFailsAfterItsScriptHasEndedFailsTheAttempt` and `aHeartbeatIsNotBlamedForWhatOthersWrote`. `everyWriterInTheBackgroundIsJudged` is expected to fail.

**Cost.** A few more system calls for each read of a script's output. A background process whose error [does no harm](grep_with_no_match_fails_job.md) must be waited for.
