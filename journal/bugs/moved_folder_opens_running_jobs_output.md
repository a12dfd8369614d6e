# An output appeared open if its closed folder went while the job ran

**Found by** a model, as tester of rights.

**How it showed.** A writer moved the closed folder in which Ann's job was to commit. In a test, the commit made the folder again, and Bob read the output.

**Cause.** A reservation had the limits of the job's input, and relied on the folders above it for the rest.

**Fix.** When a folder goes, each reservation in it takes on its closures, and the output is closed to those names.

**Test.** `AbsentPartsTest.anOutputStaysClosedIfItsFolderGoesWhileTheJobRuns`

**Cost.** None.

**Passed over.** Refusing the move. Any writer's job could then pin the owner's folder.
