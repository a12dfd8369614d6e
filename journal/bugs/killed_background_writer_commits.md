# A script's background writer was killed, and the job committed what it had written

**Found by** a model, as tester of scripts and Java jobs.

**How it showed.** A mapper sent its output through `exec > >(python3 price.py)`. That process was killed after the script had exited, and the job committed 25 of 100 records with exit status 0. With the victim in the middle of `sh -c 'a | b | c'`, it committed 28.

**Cause.** Only the script's own status was judged. The end of the pipe passed for a whole output, and the status of the adopted writer was thrown away.

**Fix.** Two rules, both on Linux only.

- An orphan that still holds the output after the script's exit fails the attempt if a signal kills it, or if it is [a filter](heartbeat_fails_whole_output.md) with a bad status. SIGTERM and SIGPIPE are excused, since scripts stop their servers so.
  Judging every orphan was rejected: `kill -9 $!` as a last line, or `tee >(grep x > file)` with no match, would fail by chance.
- An attempt is made again if the kernel's count of kills for lack of memory rose while the script ran. That is the one fault of a PC that picks a single process, and it covers the middle of a pipeline.

What remains is the script's own doing: a shell without `pipefail` that reports success after one of its commands failed, or was killed by hand. Only tracing every process could see that. The manual's pipeline now has `pipefail`.

**Test.** `ScriptRunTest.aWriterThatFailsAfterItsScriptHasEndedFailsTheAttempt` and `aPipelineIsNotBelievedIfThePcKilledSomethingForMemory`. The second gives the count itself: no real kill for memory was staged.

**Cost.** When the owner's browser is killed for memory, the scripts that were running on that PC run again. A writer that ends late with an error now fails the attempt, as it would if it were the mapper.
