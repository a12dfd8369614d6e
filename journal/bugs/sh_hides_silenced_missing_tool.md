# `sh` hides a missing tool whose complaint is discarded

**Open.** Found by a model, as tester of the core. 0.4.0 has it too.

**How it showed.** Under `#!/bin/sh`, `convert raw > clean 2>/dev/null; awk ... clean` lost the 40 records of the one PC without `convert`. Under Bash the job was whole.

**Cause.** Dash looks a plain command up before it forks, so no process exits with 127. The script gets that status, and ignores it.

**Why it is open.** The only trace is a failed `stat` in each folder of `PATH`. `command -v`, which the manual recommends for optional tools, leaves the same trace. [The ways of seeing it](../disturbed-tasks.md#seeing-a-missing-program-that-nobody-complains-of) were weighed, and none was built.

**Test.** `DisturbancesTest.soIsOneThatShLooksForWithoutStartingAProcess`, expected to fail.
