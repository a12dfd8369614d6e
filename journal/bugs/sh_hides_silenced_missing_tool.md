# `sh` hides a missing tool whose complaint is discarded

**Open.** Found by a model, as tester of the core. 0.4.0 has it too.

**How it showed.** Under `#!/bin/sh`, `convert raw > clean 2>/dev/null; awk ... clean` lost the 40 records of the one PC without `convert`. Under Bash the job was whole.

**Cause.** Dash looks a plain command up before it forks, so no process exits with 127. The script gets that status, and ignores it.

**Why it is open.** The fix failed. A failed `stat` in each folder of `PATH` is also the trace of `command -v`. Only the discarded complaint tells them apart, so the filter was made to report the write that ends it: one byte to descriptor 2. That caught the missing tool, and spared `command -v`. But a filter can't tell dash from other programs, and it broke those:

- 1,272 of 100,000 such writes failed with EINTR, in a program that catches a timer's signal. None does otherwise.
- 200,000 lines that awk wrote to standard error took 6.3 s in place of 0.36 s.
- `[ a -eq 1 ] 2>/dev/null` was doubted too.

It was undone. [Other ways](../disturbed-tasks.md#seeing-a-missing-program-that-nobody-complains-of) were only weighed.

**Test.** `DisturbancesTest.soIsOneThatShLooksForWithoutStartingAProcess`, expected to fail.
