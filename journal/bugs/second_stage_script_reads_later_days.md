# The second-stage script totalled later days too

**Found by** a model, as tester of nightly use.

**How it showed.** Given 1 May on 2 May, it totalled both days (5100 for 100), and replaced 1 May's stored result, with exit status 0.

**Cause.** It submitted the risk job itself, over all of `/claims`, without the nightly script's choice of days.

**Fix.** The nightly script writes its job's id to a file, and the second stage follows that job.

**Test.** `NightlyIT.everyDayGetsItsOwnTotalsOfTheLatestFiles` now runs the second stage for a day that has a later one. Before, it passed the script the day `all`, which hid the fault.

**Cost.** The second stage needs the nightly script to have submitted its job.
