# Data from 0.3.0 stayed open when it was moved into a private folder

**Found by** a model, as tester of rights.

**How it showed.** After `mv /old /private/old`, everyone read it, though `share /private` showed only the owner.

**Cause.** The upgrade put a grant to everyone on each name at the top, and a grant moves with its name.

**Fix.** Such a grant ends when its name arrives in someone's folder.

**Test.** `ClosuresTest.whatAnUpgradeLeftOpenTakesTheRightsOfTheFolderThatItIsMovedTo`

**Cost.** None.
