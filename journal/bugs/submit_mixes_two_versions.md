# One submit read two versions of a folder

**Found by** a model, as tester of clients' histories.

**How it showed.** While `put --replace` swapped /model, a job got `store:/model/rates` of one version and its input of the next.

**Cause.** The client fetched each `store:` name by itself, and the leader froze the input later. Nothing tied them together.

**Fix.** The submit carries an `OpenedVersion` of each name that was fetched. The leader compares them in the same decision that chooses the input. If one differs, the command fetches all again.

**Test.** `JobsTest.aSubmitIsRefusedIfWhatItsClientReadHasChanged`. The tester's case then committed 20 jobs of 20 beside three threads of swaps, each with one version.

**Cost.** After 20 tries the command exits 1. A leader of the last release ignores the versions.

**On the way.** Opening all the names in one request was proposed too. It isn't needed: each must still hold at the submit, so all are of that moment.
