# The empty folder that stays for a missing part refused sound work

**Fixed, but for one case, for which there was no time.** Found by a model, as tester.

**How it showed.** After a `put --replace` that lacked a shared part, a `put` of the late part was refused with "exists already". Those to whom the part was closed were refused every query on the folder. Each unchanged `put --replace` stored everything anew.

**Cause.** [The part stays as a real folder](missing_part_loses_grants_and_owner.md), which the check for a free name, the readers' check and the put's comparison all counted.

**Fix.** `MissingParts.isPlaceholder` knows such a folder: it is empty, shared or given, and no output. A plain put of a folder takes its place as a replacement would. A reader of the folder above passes over it. The comparison ignores it, since a replacement would leave it there.

**Test.** In `AbsentPartsTest`, `aLatePartIsPutAsIfItsNameWereFree` and `aMissingPartStopsNoReaderOfTheRest`; `FilesIT.aSharedPartThatIsMissingChangesNothingForLaterPuts`.

**Cost.** Its folder's readers can tell that it is empty. Any empty shared folder counts, however it came about. `mv`, and a job without `--replace`, still find the name taken. A put that only drops an empty folder now compares its files before it stores them.

**Still open.** If the shared folder lies within a closed one, the readers of the rest are still refused the whole until the part is back. Passing over it would show them the names in the closed folder, so every answer that lists folders would need a filter.
`AbsentPartsTest.norDoesOneThatHasASharedFolderWithinIt` is expected to fail.
