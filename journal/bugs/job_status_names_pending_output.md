# Another user saw the name of an output that didn't exist

**Found by** a model, reading the code.

**How it showed.** In a test, Bob saw the output's path in the status of Ann's running job, since he could read the folder above.

**Cause.** The rule asked whether a listing would show the name, and overlooked that none does before the commit.

**Fix.** Others see it only once the job has committed, unless it is at the top of the store, where no name is secret. The first fix hid those too, which `ErasureIT` caught.

**Test.** `OutputNamesTest.anotherUserLearnsAnOutputsNameOnlyOnceAListingShowsIt`

**Cost.** None.
