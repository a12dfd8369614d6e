# The dashboard called lost data "Out of reach" once any PC was lost or drained

**Found by** a model, as tester of the operator's tools.

**How it showed.** A chunk had no copy left, and the headline was not "Data lost".

**Cause.** The page went by how `fsck`'s line ended. A recent fix had added a hint about lost PCs to that end.

**Fix.** The page knows both endings.

**Test.** `ServerTest.aBrowserShowsEveryPcAndNamesStayText`, whose office has a lost PC and now gets the longer line.

**Cost.** None.
