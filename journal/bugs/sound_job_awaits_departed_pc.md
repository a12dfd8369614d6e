# A sound job waited for the one PC that had had easy input

**Found by** a model, as tester of a change.

**How it showed.** Five PCs were alike. The script tried an absent optional tool for some input only, and the one PC that had run a task without it left. The job had not ended after 600 s.

**Cause.** Having no doubt of another task was taken for having the tool. This was new in this release.

**Fix.** Once for a job's maps, and once for its reduces, a finished task of that PC is put out. If the others do it with no doubt, they are witnesses.

**Test.** `DoubtedOutputsTest.norIsOneThatOnlyHadEasierInput`.

**Cost.** One task runs again. If that was the PC's only finished task, and it really is the only sound PC, a new leader no longer knows of it.

**Wrong turns.** Believing the others after a while would commit short whenever that PC was the only sound one.
