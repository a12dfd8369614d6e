# An output's first query failed while its PCs slept

**Found by** a model, as tester of outside formats. Later queries waited and answered.

**Cause.** The client read a small output itself to find its types, with the patience of a read.

**Fix.** What it can't reach is left to a survey job, which waits.

**Test.** `SurveyedFilesIT`.

**Cost.** `describe` and `head` wait too, as a job does.
