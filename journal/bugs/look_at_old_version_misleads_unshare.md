# An old version that was restored beside its folder misled `unshare`

**Found by** a model, as tester.

**How it showed.** Ann restored yesterday's `/claims` as `/yesterday`, renamed the live folder and unshared it. A part that had left the live folder came back open. Unsharing `/yesterday` closed such a part.

**Cause.** [An earlier fix](restore_under_new_name_escapes_unshare.md) took a restore for a move, so all trash under the old name followed the copy.

**Fix.** Only what left before the restored thing follows it, and that keeps the old name too (`Trash.followRestore`).

**Test.** `AbsentPartsTest.whatLeftTheLiveFolderDoesNotFollowAnOldVersionThatIsRestoredBesideIt`, and the two after it.

**Cost.** An older part is closed by an `unshare` of either folder.
