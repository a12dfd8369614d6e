# The second file restored from a closed folder was open

**Found by** a model, as tester of rights and quotas.

**How it showed.** Two files of a closed folder were restored after the folder had gone. The second could be read.

**Cause.** An item took on what had closed it only if its folder was missing. The first restore made that folder again, open.

**Fix.** An item takes on each closure that its new place lacks, and a folder that is made again is closed as it was.

**Test.** `ClosuresTest.aFolderThatARestoreMakesAgainIsClosedToAllThatFollows`

**Cost.** What is restored to another folder is closed there too, until it is shared.
