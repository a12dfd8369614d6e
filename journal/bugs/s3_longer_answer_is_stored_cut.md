# A longer answer from S3 was stored cut

**Found by** a model, as tester.

**How it showed.** A server unpacked an object as it sent it. `sync` stored as many bytes as the listing said.

**Cause.** Reading stopped at the listed size.

**Fix.** The answer must end there too, or the file is bad. Asking for gzip was not tried, since a proxy might then pack objects that aren't.

**Test.** `OddBucketsIT.anObjectThatIsLongerThanListedIsNotStoredCut`.

**Cost.** Such objects can't be synced from such a server.
