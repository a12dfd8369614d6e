# A tool that one PC lacked cost that PC's rows

**Found by** a model, as tester of scripts.

**How it showed.** A Bash mapper in strict mode called the tool within `<(...)`, exited 0, and the job committed short.

**Cause.** Only the script's own status 126 or 127 blamed the PC.

**Fix.** The shell's complaint is a doubt, so the task goes to other PCs. See [the one verdict](../disturbed-tasks.md).

**Test.** `DisturbancesTest.whatMayBeThePcsFaultIsDoubted`, `DoubtedOutputsTest`.

**Cost.** A script with `optional-tool || true` runs each task at least twice.

**Left.** With `2>/dev/null`, or a Java task that never reads its child's standard error, there is no sign.
