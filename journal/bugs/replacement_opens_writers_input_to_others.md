# A replacement showed a writer's input to the owner's readers

**Found by** a model, as tester of rights and quotas.

**How it showed.** Ann had shared an output with everyone. Bob replaced it from input that only they two could read, and everyone read it.

**Cause.** Grants on an output lift its limit, and last through a replacement.

**Fix.** After another user's job they are marked, and lift no limit. The owner's next job or share clears the mark.

**Test.** `WritersTest.hisReplacementTakesNoNameAndShowsNothingToHerReaders`, `WhoReadsTest`

**Cost.** If an administrator or a loader runs the nightly job, the output's readers need the right to its input.

**On the way.** Refusing the job would miss a share that is made while it runs. Dropping the grants would close the owner's next run too.
