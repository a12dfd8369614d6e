# `user add` onto a full disk used up the name

**Found by** a model, as a tester.

**How it showed.** The command failed, and its repeat said that the name was taken.

**Cause.** The profile is written after the user is added.

**Fix.** If it cannot be written, the command revokes the new key, which frees the name.

**Test.** `CommandEdgesIT.aProfileThatCannotBeWrittenLeavesTheNameFree`.

**Cost.** None.
