# s3fs's glob left out a replaced folder

**Found by** a model, as tester of the clients.

**How it showed.** A total over `risk/*/part-*` was 5 for 955, with no error.

**Cause.** The gateway refused the folder's listing with 412. fsspec's `walk` takes any `OSError` for an empty folder, and s3fs makes one of every status of error.

**Fix.** A listing for s3fs's library that would get 412 or 503 gets the refusal's text in place of a date. That raises a `ValueError`, which quotes it.

**Test.** `AnalystsIT.aGlobLeavesOutNoReplacedFolder`.

**Cost.** It goes by the `User-Agent`, and s3fs doesn't retry such a listing.

**On the way.** Not tried: answering the listing and refusing the reads, which would show a second version, and refusing the parent's listing, which would be passed over in the same way.
