# A script for Bash ran under sh, and committed nothing

**Found by** a model, as tester of clients and connectors, as a lead.

**How it showed.** A mapper `map.sh` with no `#!` line tested its rows with `[[ ]]`. It works when its author types `./map.sh`, since Bash runs such a file itself.
The job committed 0 records.

**Cause.** `.sh` chose `sh`. Debian's is dash, for which `[[` is a missing command, so the condition is false and the script ends with status 0.
`==`, `((`, `let`, `source`, `echo -e`, `$'\t'` and `{1..3}` go wrong as quietly. Arrays and `<<<` are syntax errors there, and so always failed the job.

**Fix, in part.** The script still gets `sh`. `StandardError` fails the task when dash itself says that `[[`, `let`, `declare`, `source`, or a word with `++` or `+=` was not found, and the message names `#!/bin/bash`.

**What failed.** Both attempts to choose the shell made new wrong answers in plain use, and were undone.

1. Plain Bash for files in which a pattern found Bash's syntax: [a comment matched](comment_switches_script_to_bash.md).
2. `bash -O xpg_echo` for all of them: [Bash's `read` differs too](posix_script_under_bash.md).

**Still open.** Dash says nothing of `echo -e`, `$'\t'` or `{1..3}`. Its words for `==` are also its words for an unquoted variable in a script that works.
A file that names no shell has two honest readings, but refusing them all would break every such script of 0.2.0.

**Tests.** `ShellsTest`. `aScriptForBashGivesWhatBashGives` is expected to fail.

**Cost.** A script whose `source` failed without harm now fails, as in `source x || . x`.
