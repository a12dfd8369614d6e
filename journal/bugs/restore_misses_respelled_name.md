# The trash missed a name that had been respelt

**Found by** a model, as tester of the day's fixes to requests.

**How it showed.** A file was put and removed with its folder's accents written another way. `trash restore` under that same name said that the trash held nothing. No release had the bug.

**Cause.** The put took the tree's spelling, and the trash compared names exactly.

**Fix.** To restore, empty or list, the leader looks the spelling up in the trash. The one that was typed comes first.

**Test.** `NamesTest.theTrashKnowsANameInEverySpelling`.

**Cost.** Emptying the trash of a name that isn't ASCII waits for one more commit.

**On the way.** The test first removed the files under the typed name too. That showed that `rm` doesn't find a stored name that mixes both kinds of accent unless it is typed just so. That is [fixed too](mixed_accents_not_found.md).
