# A majority of wrong clocks sets the dates (open: no fix is possible)

**Found by** a model, in [the journal](../suspicions-tried.md). Shown in the simulator.

**How it shows.** Three of five seats are 200 days ahead, and a change is dated so. Later changes have right dates once the clocks do. No data expires by a date.

**Why it stays.** The office has no source of time but its PCs. Three clocks that jump ahead look just like three that have been put right. To refuse a jump would keep a wrong date for good in an office that began with one, and can't tell it from 200 days without power.

**Test.** `MajoritiesTest.mostOfTheClocksMayBeWrong`, expected to fail.

**Weighed again, and not built.** A clock that jumps away from the others could lose its vote. That would pass the test, whose clocks jump while the leader watches, and leave the bug: PCs that start with a wrong date never jump.
The median of all present PCs would help where only the seats are wrong, but laptops that may hold no seat would then set the dates of certificates. Neither helps when most clocks are wrong. Seats in three sites at least share fewer time servers.
