# A recovery forgot a PC that had erased rows

**Found by** a model, as tester of the operator's tools.

**How it showed.** The PC was off throughout. The list was empty, and on its return `admin recover` brought the row back.

**Cause.** A new catalogue knows only the PCs that have come since.

**Fix.** The recovery itself is listed, until `--discard-unnamed` gives up whatever such PCs have.

**Test.** `PlantedMarkerTest.aRecoveryIsListedUntilWhatItHasNotFoundIsGivenUp`

**Cost.** A PC that no catalogue knows can't be named, and deletes its objects only when it returns.
