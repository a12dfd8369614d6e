# The nightly script replaced a stored day with its litter

**Found by** a model, as tester of nightly use.

**How it showed.** An old day's CSV was deleted and `.DS_Store` stayed. The script stored that as the day, and every later total lacked its claims (5 of 905), with exit status 0. A new day with only litter passed for one with claims.

**Cause.** The script counted any file as data, and took any change of a folder for a correction.

**Fix.** A day's stamp lists its data files. A folder with none is passed over. If only some of an earlier day's files have gone, the script stops and names both ways on, since clearing by age and a correction look the same. Whether a day has claims is asked of the store, with a pattern, which never matches what a job leaves out.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`, which runs the script as the page prints it.

**Cost.** Correcting an earlier day by removing or renaming a file now takes removing its stamp. The script needs GNU `find`.

**On the way.** A list of litter in the script would have been a second copy of `InputNames`, and out of date one day. It has only the commonest names; any other leads to the refusal, not to a loss. The newest day is exempt from the refusal, because exports rename their files between the 18:00 and 22:00 runs.
