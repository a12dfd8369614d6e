# A late file replaced a whole stored day

**Found by** a model, as tester of jobs and clients.

**How it showed.** Days were stored and cleared from the PC, as the manual allows. One late file came for an old day, and `nightly.sh` was run for that day. It replaced the stored day with that file, and exited 0. Later nights gave 131 for 9,131.

**Cause.** The script let files go from the newest day without asking, and took the newest from the folders on the PC alone.

**Fix.** The stamps count too. A day that has none of its stored files left is asked about even if it is the newest, since it may have been cleared.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`, which runs the script as the manual has it.

**Cost.** Renaming the newest day's only file now needs an answer.
