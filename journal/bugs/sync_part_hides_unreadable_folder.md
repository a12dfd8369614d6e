# Under --part, nobody reported an unreadable folder

**Found by** a model, as tester.

**How it showed.** One PC lacked a region's share. It stored half of each of its days, and all parts exited 0.

**Cause.** The fault belonged to the undated step, which all parts but one drop.

**Fix.** Every part reports it, and holds back its days. See [A day is one export](../whole-days.md).

**Test.** `WholeDaysIT.everyPartReportsAFolderThatItCannotRead`.

**Cost.** None more.
