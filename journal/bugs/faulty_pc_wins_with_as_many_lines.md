# A faulty PC won with as many lines, all of them zeros

**Found by** a model, as tester of the fix before.

**How it showed.** The mapper printed one total for each file. A PC that lacked a tool had fewer doubts than the sound ones, so its zeros counted for every task.

**Cause.** [Outputs were compared](faulty_pc_wins_by_fewer_doubts.md) only by their numbers of records.

**Fix.** They are compared by their digests too. Between as many lines, fewer doubts decide only if they are among the other's. Otherwise the job fails.

**Test.** `SecondOpinionsTest.fewerDoubtsDoNotDecideBetweenAsManyLinesIfEachPcHasItsOwn`.

**Cost.** None beyond that fix's.

**Wrong turns.** Sizes in bytes were considered, but those of runs are estimates.

**Left.** Doubts from exit statuses read alike. If both the tool and an optional one are silenced, and the lines are as many, the faulty PC still wins.
