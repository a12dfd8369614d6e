# Erasing any key took a copy off the list

**Found by** a model, as tester of declared tables.

**How it showed.** A table was made from another. An erasure of some other key from it emptied the source's list.

**Cause.** Each erasure cleared the table's note of its sources.

**Fix.** The note stays.

**Test.** `PlantedMarkerTest.doingWhatTheListSaysLeavesNoMarker`

**Cost.** A copy stays listed until it is purged, even if the same keys were erased there. Notes that 0.6.0 cleared are lost.
