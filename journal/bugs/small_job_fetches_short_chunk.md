# A small job fetches a short chunk

**Found by** its test, whose input was then cut to one chunk in the belief that a map had been topped up.

**How it shows.** It had not. The chunk of 200 kB is a map of its own, and runs on a PC that holds only the job's other chunk. The answer is right.

**Open.** No fix was tried, for lack of time.

**Test.** `QueuedTasksTest.evenIfOneOfThemIsShort`
