# Columns dx and Dx were swapped between files

**Found by** a model, as tester of input files.

**How it showed.** `age,dx,Dx` and `age,Dx,dx` passed for the same header.

**Cause.** Headers were compared only without case and punctuation.

**Fix.** `ColumnNames.toldApart` numbers such names before any comparison. Workers do it, so the coordinator's logged rule is unchanged.

**Test.** `MisleadingTextTest.columnsThatDifferInCaseAreMatchedByName`.

**Cost.** None.
