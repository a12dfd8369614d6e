# A script that one PC lacked went unnoticed

**Found by** a model, as tester of a change.

**How it showed.** `python3 $TOOLS/x.py raw | sort` committed without 50 to 150 of 300 records, and so did `awk -f`, `perl`, `find -exec` and `subprocess.run`. 0.4.0 does the same.

**Cause.** These exit with 1 or 2, and their complaints were not among the known ones.

**Fix.** Any exit status that means an error is a doubt. So is the system's own text for [any error](crash_in_pipeline_on_one_pc_commits_short.md), whoever prints it, in place of a list of programs.

**Test.** `DisturbancesTest.whatMayBeThePcsFaultIsDoubted` and `soIsAMissingToolThatNobodyComplainsOf`. `aScriptsOwnComplaintsAreNot` had `cat absent` as a case that raises no doubt. That was wrong, since the file may be a table that only this PC lacks.

**Cost.** A sound script that always meets such an error runs each task at least twice.
