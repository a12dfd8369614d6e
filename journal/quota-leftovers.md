# What gives way to a quota

## The problem

Puts, submits and running jobs each had a rule of their own. A dead put gave way only to a put, and a failed job's work to nothing, so sound jobs were ended for room that nobody wanted.

## One way to make room

`QuotaKeeper` lists a user's leftovers: silent puts, then failed jobs' work. If giving up all of them is not enough, it gives up none, and objects. Otherwise it spares as many as it can, failed work first.
Giving them all up at once would be simpler, but 30 s of silence also catches a live put on a sleeping laptop.

## The room of absent PCs

These were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The mean of present PCs, as before | It collapses when one large disk leaves |
| The allowance, logged when a PC joins | It may be far above what the disk has |
| Measured room in the record of a join | It differs at each join, so each failover would log every PC |
| **Measured room on the records of passing time, when it has changed by a tenth** | No new kind of record. A fall is logged only after ten minutes, so a new leader also outlasts a passing shortage |
