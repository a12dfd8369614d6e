# A script for Bash ran under sh, and committed nothing

**Found by** a model, as tester of clients and connectors, as a lead.

**How it showed.** A mapper `map.sh` with no `#!` line tested its rows with `[[ ]]`. It works when its author types `./map.sh`, since Bash runs such a file itself.
The job committed 0 records.

**Cause.** `.sh` chose `sh`. Debian's is dash, for which `[[` is a missing command, so the condition is false and the script ends with status 0.
`==`, `((`, `let`, `source`, `echo -e`, `$'\t'` and `{1..3}` go wrong as quietly. Arrays and `<<<` are syntax errors there, and so always failed the job.

**Fix.** Where `sh` is dash, `Executables` runs such a file with `bash -O xpg_echo`. The option makes `echo "a\tb"` print a tab, as dash does, so scripts for dash keep their answers.

**What failed.** The first fix gave plain Bash to files in which a pattern found Bash's syntax. [It made a new wrong answer](comment_switches_script_to_bash.md), and missed `|| [[`, `echo -ne` and `s+=`.

**Test.** `StreamingContractTest.aScriptThatNamesNoShellAndIsWrittenForBashGetsBash`. Its first 8 cases were seen to fail without a fix.

**Cost.** Bash is slower than dash. It expands an unquoted `{a,b}`, which dash doesn't. `echo "$line"` still reads backslashes in the data, as it did.
