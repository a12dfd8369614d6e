# `sync` gave up on a busy S3 server after 3 s

**Found by** a model, as tester of outside assumptions.

**How it showed.** It exited 1 after five answers of `503 SlowDown`, and at the first `400 RequestTimeout`.

**Cause.** Every passing fault had five tries, and no status under 500 but 429 counted as passing.

**Fix.** 503 and 429 get nine tries, over about 50 s, and `RequestTimeout` is repeated. A redirection is still not followed, since keys go only to the address that was given.

**Test.** `OddBucketsIT.aServerThatIsBusyForSomeSecondsIsWaitedFor`, which failed before.

**Cost.** A server that stays busy costs 50 s for each file.
