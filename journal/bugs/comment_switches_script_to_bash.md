# A comment switched a script to Bash

**Found by** a model, as tester of the fixes to scripts. No release had it.

**How it showed.** A script for dash had a comment with "; source is". It ran under Bash, whose `echo` left `\t` as it was, and wrong sums were committed.

**Cause.** The first fix of [bash_script_run_by_sh](bash_script_run_by_sh.md) chose the shell by a pattern. Its author had seen the risk, and judged it rare. A tester needed ten minutes.

**Fix.** It was undone: such a script got `sh`, and is now refused.

**Test.** `ShellsTest.aScriptRunsUnderTheShellThatItNamesAndIsRefusedIfItNamesNone`.

**Cost.** None.
