# A small query waited five minutes for a PC whose disk hung

**Found by** a model, as tester under stress.

**How it showed.** The query had no answer after a minute, while the same one as a job took seconds.

**Cause.** A task's 5 s covered only its worker. The host made and deleted folders with no limit, and went on answering pings. The client looked at its own 10 s only between stages.

**Fix.** Those 10 s are one deadline for the whole attempt. It closes the streams to the hosts, and the query becomes a job.

**Test.** `HostCallsTest`.

**Cost.** A query that has waited 10 s in a host's queue now becomes a job, though it might have been next.
