# An office that was started floor by floor had its seats on one floor

**Found by** a model, as tester of suspected faults. Eight of nine were, and seven after 90 s.

**Cause.** A working seat was moved only once in 30 s.

**Fix.** While a floor with a PC to spare has two seats fewer than another, a step is taken each second, and 12 at most in 30 s.

**Test.** `SeatMovesTest.seatsSpreadToAFloorThatIsSwitchedOnLater`.

**Cost.** More moves of seats while floors fill and empty.
