# One PC's doubt can fail a random map

**Open: there was no time.** Found by a model, as tester, by reading. Shown on the leader's rule alone. 0.4.0 has no doubts, and commits such a job.

**How it showed.** A PC whose disk is nearly full draws 19 records, and another draws 17 with one doubt fewer. The job fails with "PCs give different outputs". With no other doubt it fails only if the second PC gets the task again, and draws fewer again.

**Cause.** That is also what a PC shows that stops short before it meets the script's harmless doubts.

**Why it is open.** A second run on the shorter PC would show that the map is random. But a faulty PC that dies at a different record each time shows the same, and its output would count. A second run on the longer PC is the likelier cure. Neither was built.

**Test.** `SecondOpinionsTest.norDoesADoubtThatOnlyOnePcHas`, expected to fail.
