# Many long listings at once never ended

**Found by** a model, reading the code.

**How it showed.** In a test, 100 listings that didn't all fit the leader's memory each began again for ever.

**Cause.** A new one pushed out the oldest, which then came back as a new one.

**Fix.** It pushes out only one that has been idle for 10 s. Otherwise it gives way itself, and its client waits a little longer before each try.

**Test.** `LongAnswersTest.moreListingsThanFitAllEnd`

**Cost.** A client gives up after 20 tries, in about 45 s.
