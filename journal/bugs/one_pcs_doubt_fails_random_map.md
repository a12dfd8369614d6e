# One PC's doubt failed a random map

**Found by** a model, as tester, by reading. 0.4.0 has no doubts, and commits such a job.

**How it showed.** A PC whose disk is nearly full draws 19 records, and another draws 17 with one doubt fewer. The job failed with "PCs give different outputs".

**Cause.** That is also what a PC shows that stops short before it meets the script's harmless doubts.

**Fix.** If the shorter output has no doubt of its own, the two PCs run the task in turn (`Rematch`). The job fails if the longer output repeats itself, so nothing changes for a map that isn't random. Otherwise the rule goes on once the PC with fewer doubts draws as many records as the other's shortest, as it would have if those draws had come first. After 30 runs the job fails.

**Test.** `SecondOpinionsTest`, from `norDoesADoubtThatOnlyOnePcHas` to `norDoesOneThatGivesNothingOrAlwaysLess`.

**Cost.** A few more runs of such a task. A job that must fail does so one run later, or up to 30 if the longer PC has left. A PC that silently loses less of a random sample than chance does is now believed.

**Passed over.** A second run on the shorter PC alone: one that dies at another record each time looks random too. Believing the shorter output once the map is known to be random: an empty one would count. Drawing again on one PC only: the other's first draw may be the extreme, so k runs fail one time in k. In turn, 24 runs failed 5 of 3,000,000 simulated pairs.

**Left.** The job can still fail if the longer PC leaves meanwhile, or if a sample has so few possible outcomes that it repeats itself.
