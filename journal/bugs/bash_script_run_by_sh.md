# A script for Bash ran under sh, and committed nothing

**Found by** a model, as tester of clients and connectors, as a lead.

**How it showed.** A mapper `map.sh` with no `#!` line tested its rows with `[[ ]]`. It works when its author types `./map.sh`, since Bash runs such a file itself.
The job committed 0 records.

**Cause.** `.sh` chose `sh`. Debian's is dash, for which `[[` is a missing command, so the condition is false and the script ends with status 0.
`==`, `((`, `let`, `source`, `echo -e`, `$'\t'` and `{1..3}` go wrong as quietly. Arrays and `<<<` are syntax errors there, and so always failed the job.

**Fix.** `Executables` gives `bash` to such a file if it has one of those.

**Not chosen.** Bash for every `.sh`: dash's `echo "a\tb"` prints a tab and Bash's doesn't, so scripts that work would change their answers.
A refusal: where `sh` is Bash, these scripts already work.

**Test.** `StreamingContractTest.aScriptThatNamesNoShellAndIsWrittenForBashGetsBash`. All 8 cases fail without the fix. `anyOtherStillGetsSh` has lookalikes.

**Cost.** It goes by a pattern, not a parser. A script for dash that has such text inside a quoted program gets Bash, and Bash's `echo`. `#!/bin/sh` settles it.
