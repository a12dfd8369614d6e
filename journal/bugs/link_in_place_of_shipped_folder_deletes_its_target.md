# A task's clean-up deleted files through a link

**Found by** a model, as tester of a change. A mapper put a link to a share in place of its shipped folder, and the share's files were deleted.

**Cause.** [Hard links for large folders](large_shipped_folder_looks_empty.md) were removed by their remembered paths.

**Fix.** A path is removed only if it still lies in the working folder, and is the very file that was linked.

**Test.** `WorkersTest.aLinkInPlaceOfALargeFolderCostsItsTargetNothing`.

**Cost.** A few more calls for each linked file.
