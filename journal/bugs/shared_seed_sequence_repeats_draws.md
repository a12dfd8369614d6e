# Every task spawned the same seed

**Found by** a model, as tester of the clients.

**Cause.** A `SeedSequence` or bit generator that was made outside the function was not watched as generators are.

**Fix.** A call that changes one fails. Items may still share one that they only read.

**Test.** `test_no_two_tasks_draw_the_same_numbers`.

**Cost.** None.
