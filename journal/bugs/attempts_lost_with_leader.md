# Reports left out the attempts that were lost together with a leader

**Found by** a model, as tester of the dashboard.

**How it showed.** Eight of twelve PCs left, the leader among them. The job reported no attempt lost to departures.

**Cause.** Only the leader knows of running attempts, and it counts one when its PC leaves. The next leader never hears of those that are gone.

**Fix.** Each record's tally says how many attempts are open. A new leader counts them all as departed, and takes back each one that a PC brings to it.

**Test.** `FailoverLossesTest`.

**Cost.** Two or three bytes a record, and at most one more record a second for a job that writes no others. Attempts that began in a leader's last second are still left out.
