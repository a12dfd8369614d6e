# A filter that was a pipeline failed unnoticed

**Found by** a model, as tester of scripts.

**How it showed.** With `exec > >(python3 price.py | sort)`, one PC lacked a module, and its rows were lost. 0.3.0 ran them again.

**Cause.** 0.4.0 excused status 1 from any shell, so that a subshell could pass on the answer of `grep`. That is also the status of Python's exception.

**Fix.** It is now a doubt. Each of the two earlier rules was wrong for one of the two scripts, and only another PC can tell them apart. See [the one verdict](../disturbed-tasks.md).

**Test.** `DisturbancesTest.whatMayBeThePcsFaultIsDoubted`, `DoubtedOutputsTest`.

**Cost.** A task whose subshell rightly ends with 1 runs on several PCs.
