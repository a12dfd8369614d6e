# One PC's zeros still win if each total has the time beside it

**Open: there was no time.** Found by a model, as tester of [the fix before](failing_tool_beats_sound_pcs.md).

**How it showed.** A mapper printed one total and the time of day. On one PC of six a tool failed, so the script never met its harmless doubts. The job committed 0 of 800. Release 0.4.0 commits 650.

**Cause.** `DoubtedTask.outvoting` needs two PCs with equal outputs, and the time keeps them apart. Between as many records, fewer doubts then win.

**Not built.** Put the program's name in a doubt, so that the faulty PC's doubts are no subset of the others'. Three earlier fixes of this rule each left a twin, and nobody could have tested a fourth before the release.

**Test.** `SecondOpinionsTest.norTotalsThatDifferOnlyByTheTime`, expected to fail.
