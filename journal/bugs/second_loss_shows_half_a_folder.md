# A second loss of the catalogue showed half a folder as whole

**Found by** a model that read the code, and shown in the simulator.

**How it showed.** `admin recover` was cut short while a folder gathered in `/recovering-ID`, and the catalogue was lost again. The gathered part came back below `/recovered`. No bytes were lost.

**Cause.** That part's tags had been sealed again, as a ring of their own.

**Fix.** Tags in a staging folder close no ring, so both parts are named as incomplete, and come back with `--incomplete`.

**Test.** `RecoveredFoldersTest.aSecondLossWhileAFolderComesBackShowsNoPartAsWholeAndLosesNoFile`.

**Cost.** The administrator has to join the parts. Leaving the old tags in place would spare that, but repair moves copies, and the new ones would have none.
