# A token joined an output that was about to be replaced

**Found by** a model, as tester of unattended nights.

**How it showed.** With one token: rate=1 committed, rate=2 was left running, and rate=1 again said "committed". The output then became rate=2's.

**Cause.** `Tokens.repeated` took the oldest job that matched.

**Fix.** Unfinished jobs are looked at first, and an output that any job has reserved is not joined.

**Test.** `JobsTest.aTokenJoinsNoOutputThatIsAboutToBeReplaced`, for a newer job with the token and without.

**Cost.** Such a repeat is refused until the other job has ended.
