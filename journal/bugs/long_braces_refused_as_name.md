# A pattern with long braces was refused as a long name

**Found by** a model, as tester.

**How it showed.** 23 names in braces gave "a name can't be longer than 255 bytes".

**Cause.** Patterns were checked as paths.

**Fix.** Only a path's limit holds for them. The leader matches on its one thread, so a name may have 400 wildcards and alternatives, and the matcher no longer recurses.

**Test.** `NamesTest.bracesMayHoldMoreThanTheLongestName`

**Cost.** None.
