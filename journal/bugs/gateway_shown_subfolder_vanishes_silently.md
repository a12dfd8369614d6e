# A folder that the gateway had shown vanished with no error

**Found by** a model, as tester of the clients.

**How it showed.** After `mv` of a subfolder, rclone copied six of seven files and exited 0.

**Cause.** Only the folders on the path of a request were pinned.

**Fix.** `Walk` pins a subfolder, as its parent's listing had it, when it shows or enters it.

**Test.** `ViewsTest.aFolderThatAListingHasShownOrIsYetToEnterDoesNotJustVanish`, `GatewayReadersIT.aFolderThatWasShownAndThenMovedIsNotJustEmpty`.

**Cost.** A bucket that has only listed a parent now refuses a replaced child too, as the manual always said.
