# A script for sh lost records under Bash

**Found by** a model, as tester of the repairs to fixes. No release had it.

**How it showed.** A `while read` loop over a file in windows-1252 committed 2 of 4 records. `set -e` also no longer held inside `$( )`.

**Cause.** The second fix of [bash_script_run_by_sh](bash_script_run_by_sh.md) took Bash with dash's `echo` for a superset of dash. Under a UTF-8 locale, Bash's `read` takes the newline after a byte such as `é` as part of that character.

**Fix.** It was undone: such a script got `sh`, and is now refused.

**Test.** `ShellsTest.aScriptRunsUnderTheShellThatItNamesAndIsRefusedIfItNamesNone` fails under plain Bash. The tester's script was run again.

**Cost.** None. A script that asks for Bash has that `read`, as it does outside deskfarm.
