# A job with large parameters was refused in a large office

**Found by** a model, reading the code.

**How it showed.** By the memory estimate, 9,000 maps with 95 kB of parameters were refused. The last release admitted them. This was worked out, and not run at that size.

**Cause.** Each order carries the parameters, and all could be in the leader's queues at once, so the estimate was right.

**Fix.** A job has at most 64 MB of parameters in orders that their peers have yet to mention, and is weighed by that.

**Test.** `FirstMapsTest.onlySoManyLargeOrdersAreOnTheirWayAtOnce`.

**Cost.** With 95 kB of parameters, about 670 tasks start in each heartbeat.

**On the way.** The same gate refuses `--incremental` over very many files. That stays: by the estimate's own terms a file with a path of 60 characters takes about 1.6 kB on its second night, so 2 GB hold over a million, and about half as many with paths of 200. The state is parsed whole on every seat, and storing it in pieces is a new format.
