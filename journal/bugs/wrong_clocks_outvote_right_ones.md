# A majority of wrong clocks sets the dates (open: no fix is possible)

**Found by** a model, in [the journal](../suspicions-tried.md). Shown in the simulator.

**How it shows.** Three of five seats are 200 days ahead, and a change is dated so. Later changes have right dates once the clocks do. No data expires by a date.

**Why it stays.** The office has no source of time but its PCs. Three clocks that jump ahead look just like three that have been put right. To refuse a jump would keep a wrong date for good in an office that began with one, and can't tell it from 200 days without power.

**Test.** `MajoritiesTest.mostOfTheClocksMayBeWrong`, expected to fail.
