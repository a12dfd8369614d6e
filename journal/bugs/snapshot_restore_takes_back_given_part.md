# A restored snapshot took back a given part

**Found by** a model, as tester of rights and quotas.

**How it showed.** A subfolder that `chown` had given away was the folder's owner's again, and lost its readers.

**Cause.** The restore had copied only half of a put's steps.

**Fix.** Both go through `Publication`. [The decision](../publishing.md).

**Test.** `RestoredRightsTest.aGivenPartStaysGivenAndEachFileKeepsItsPayer`

**Cost.** A restore is refused if a private part would go to its name's new owner.
