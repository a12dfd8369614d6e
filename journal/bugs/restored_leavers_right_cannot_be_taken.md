# A leaver's restored right could not be taken

**Found by** a model, as tester of the operator's tools.

**How it showed.** `unshare` said that there was no such user, and a later namesake got the right.

**Cause.** A restore brings back rights, but not who belonged.

**Fix.** `unshare` accepts any name that has a right to the path.

**Test.** `RightsTest.aRestoredRightCanBeTakenFromSomeoneWhoWasNotAddedAgain`

**Cost.** None. `user quota` still needs the user to be added first.
