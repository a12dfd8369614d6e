# A part was deleted although three PCs had its tag

**Found by** a model that read the new commit, and then played random faults around one. It was in no release.

**How it showed.** A job committed while no holder of one part could write tags. Every seat was then put back to an image from the middle of that job.
The part's three copies were deleted, so the acknowledged output never came back: 4 of 160 scenes, each with 7 of 12 disks failing.

**Cause.** Before garbage is deleted, only its holder is asked for a lost history's tag. The stand-ins' tags were read by a later sweep.

**Fix.** One of a tag's three PCs must hold the object. If holders answer and none can write, a stand-in is given a copy at once.

| Other way | Why not |
|---|---|
| Delete nothing until a new leader has swept every PC's tags (not built) | The stand-ins may be off. And a large store's sweep takes minutes |
| Let repair choose where the further copy goes | It chose other failing disks: about 30 of 500 scenes never committed |

**Cost.** A commit waits for the quickest holder of each chunk, where it could pass over all three after 250 ms.

**Test.** `ConfirmationsTest.aPartWhoseHoldersCannotWriteTagsOutlivesSeatsThatArePutBack`. With the fix, none of 340 random scenes lost anything or stalled.
