# Bringing back 100,000 files beside a `_SUCCESS` stalled every seat

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** The leader was deposed, and `admin recover` exited 3 after 101 to 139 s. Without the marker it took 22 s.

**Cause.** For each file the seats asked whether its folder is a job's output, and the answer began with a walk of all the folder's files.

**Fix.** At first one pass, which ended at the first file that was put. The question is now gone: [folders have identities](../rings.md), so a file joins only its own.

**Test.** `TagsTest.manyFilesComeBackBesideAMarker`.
