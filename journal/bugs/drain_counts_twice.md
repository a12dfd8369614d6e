# `peer drain` seemed to count its objects twice

**Found by** a model, as tester.

**How it showed.** The count of objects to go ran down, and then began again under the same words.

**Cause.** Once the objects have their copies, the leader hands over their tags, and reported those in the same field.

**Fix.** The reply says when its count is of tags, and the command then prints "tags to go".

**Test.** `DeparturesTest.aDrainSaysWhenItsCountIsOfTags`. It needs the new field, so it couldn't be run without the fix. No test reads the printed line, which a quick drain may never reach.

**Cost.** One field in a reply. Nothing stored changes.
