# A script for Bash ran under sh, and committed nothing

**Found by** a model, as tester of clients and connectors, as a lead.

**How it showed.** A mapper `map.sh` with no `#!` line tested its rows with `[[ ]]`. It works when its author types `./map.sh`, since Bash runs such a file itself.
The job committed 0 records.

**Cause.** `.sh` chose `sh`. Debian's is dash, for which `[[` is a missing command, so the condition is false and the script ends with status 0.
`==`, `((`, `let`, `source`, `echo -e`, `$'\t'` and `{1..3}` go wrong as quietly. Arrays and `<<<` are syntax errors there, and so always failed the job.

**Fix.** Such a script is refused at submit, and the message gives both cures. So is a text file with no extension, which `execvp` handed to `sh` unnoticed.
The rule that searched standard error for dash's "not found" is gone: dash says nothing of `echo -e`, `$'\t'` or `{1..3}`, so it could never be whole.

**What failed.** Both attempts to choose the shell made new wrong answers in plain use, and were undone.

1. Plain Bash for files in which a pattern found Bash's syntax: [a comment matched](comment_switches_script_to_bash.md).
2. `bash -O xpg_echo` for all of them: [Bash's `read` differs too](posix_script_under_bash.md).

**Tests.** `ShellsTest.aScriptRunsUnderTheShellThatItNamesAndIsRefusedIfItNamesNone` and `thatRefusalComesAtSubmit`.

**Cost.** Such a script of 0.3.0 needs a first line, or `sh` before its name. A shipped folder or archive whose `.sh` is the command is unpacked once at submit.
Bash's syntax under `#!/bin/sh` now goes as wrong as it does [on one PC](../one-pc.md).
