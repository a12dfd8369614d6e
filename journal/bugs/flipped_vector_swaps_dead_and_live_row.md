# A flipped bit in a vector swapped a dead row for a live one

**Found by** a model, as tester under stress, by writing to a worker's memory.

**How it showed.** `table compact` exited 0. A deleted row was back, and a live one was gone for good.

**Cause.** A vector's lines were unpacked and used with no check, and the count of rows stayed right.

**Fix.** A reader first compares the whole vector with the digest that the catalogue has, and notes each block's sum. A block is checked against that as it is unpacked again, and each line against an inverted copy as it is used. A check at the end would have been cheaper, but a reader that has rows enough never gets there.

**Twins.** `Table.isIntact` now covers the lists of rows that are left out and that take their places. A writer takes the digest before it sorts and packs the lines, and checks the sealed vectors against it. Erased keys have a checksum while they wait to be written.

**Test.** `DeadLinesTest`, and `TableTest.aFlippedBitInTheRowsThatAreLeftOutIsNoticed`. The writer's checks have no test of their own.

**Cost.** Each map unpacks and hashes its part's whole vector once, and not only the blocks of its own chunk.

**Left.** A change gets the earlier vectors as rows, through DuckDB, where no row has a checksum.
