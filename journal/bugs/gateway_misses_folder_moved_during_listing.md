# A folder that moved during its listing was not pinned

**Found by** a model, as tester of the clients.

**How it showed.** A reader was shown two parts, and then read two of the successor's four.

**Cause.** A look-up counted if as many folders existed after it as were known before. One that was unknown and had gone was in neither count.

**Fix.** `View` pins the folders first, and returns entries only if all were pinned before the look-up and are the same after it.

**Test.** `ListingRaceTest`.

**Cost.** None.
