# One empty night opened a closed folder

**Found by** a model, as tester of rights and quotas.

**How it showed.** `sync --delete` removed a closed folder's last file, and the next night's file was open.

**Cause.** An emptied folder went to the trash with its rights, and was made anew without them.

**Fix.** An emptied folder stays if it is shared, closed or given to another. The same leak had two twins: a closed file that a sync removed, and a closed part that a `put --replace` lacked. For those, the folder above notes the name, and closes it when it comes back.

**Test.** `ClosuresTest.aSyncKeepsAnEmptiedFolderThatHasRights`, `aPartThatWasMissingForSomeNightsComesBackClosed`

**Cost.** Such a folder stays even if the source has lost it, until `rm`.
