# A pipeline hides a failure with status 1

**Open: a fix is impossible** without doubting sound scripts. It is what remains of [the hidden crash](bash_hides_crash_in_pipeline.md).

**How it showed.** `python3 -c 'None.total' | sort` gives status 0 and an empty output. If only one PC's Python fails so, that PC's share is missing.

**Why it is open.** The kernel sees the same of `grep` with no match, `test`, `cmp` and `diff`: status 1 and no output. Doubting that would run most shell scripts up to ten times, and fail those that also draw random samples. Telling them apart needs a list of programs or of wordings. `set -o pipefail` is how a script says which it means.

A crash under Bash is also still hidden on Windows, and before Linux 6.15, where only a parent or a tracer learns of it.

**Test.** `DisturbancesTest.soIsAFailureWithStatusOne`, expected to fail.
