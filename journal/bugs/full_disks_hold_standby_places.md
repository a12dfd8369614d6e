# PCs with full disks kept the seats from shrinking

**Found by** a model, as tester of the code's assumptions about its surroundings. Four of nine PCs then left one by one, and the office stopped.

**Cause.** A member with a stuck disk was dropped, and accepted the next invitation. The seats shrink only when nobody is left to invite.

**Fix.** A peer accepts only once it has erased its last log and can write. One that ignores three invitations is asked last, and no longer counted on.

**Test.** `SeatMovesTest.pcsWhoseDisksTakeNothingDoNotKeepTheSeatsFromShrinking`.

**Cost.** A former member joins again one sync later.
