# A second copy of the nightly script failed beside the first

**Found by** a model, as tester of nightly use.

**How it showed.** Two copies waited for one job, woke together, and one exited 1 because `risk-DAY.csv.new` existed.

**Cause.** Only the crontab line took a lock, and both copies used the same temporary names.

**Fix.** The script takes a lock of its own and waits for it. The repeat then joins the job by its token.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`, which runs the script as the page prints it. It starts two copies at once; the race itself is not certain to show there.

**Cost.** Runs for different days wait for each other.

**On the way.** The lock is not the crontab's file: a crontab that holds that one would have kept the script waiting for ever.
