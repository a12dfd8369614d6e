# A Run gave a later run's results

**Found by** a model, as tester of the clients.

**How it showed.** After a second map had replaced the output, the first `Run.results()` gave its list, with the wrong classes.

**Cause.** It read whatever was at the path.

**Fix.** Each result ends in its call's mark, which the `Run` checks. The `Run` of a stored table asks which job made the output.

**Test.** `test_a_run_gives_only_its_own_results`, in `python/tests/test_runs.py`.

**Cost.** 16 bytes for each result, and one more command for a table's `results()`.
