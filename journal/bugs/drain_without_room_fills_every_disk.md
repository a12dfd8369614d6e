# A drain that could not fit filled every other disk

**How it showed.** Four PCs of 60 MB held 64 MB three times. Draining one stuck at 30 objects, puts were refused, and nothing could undo it.

**Cause.** A drain was checked for three other PCs, but not for their room.

**Fix.** The question that the command asks before a drain, and twice a second during it, is refused unless the PCs that stay can hold three copies beside their headroom. So drains count together, and one that loses its room later says why. `peer drain --cancel` calls a drain off.
A PC that is away is taken to lend as much as those present, since the log doesn't have its size.

**Tests.** `DeparturesTest.aDrainIsRefusedIfThoseThatStayCannotHoldThreeCopies` failed without it. `ReplacedPcIT` calls a drain off.
