# The two ends of a job

## The problem

On the Fleet the client took 1.8 s longer than the last reduce's time in `job explain`. **We took that for a wait after the commit,** and it is a tenth of the job.
So the leader now logs each job's milestones, and for one run the client printed when each request was answered. The machines' clocks were not compared.

| Seconds, in three warm jobs of 20 to 25 s | |
|---|---|
| From the command to its `main` | 0.39 to 0.48 |
| Parsing, connecting and inspecting the job, with one request | 0.41 to 0.65 |
| Learning that the code is stored | 0.04 to 0.08 |
| The submit | 0.09 to 0.16 |
| To the first task | Under 0.01 |
| The sample of the keys, and the layout | 0.26 to 0.44 |
| From the last result to the commit: a number, the tags, the record | 0.27 to 0.36 |
| From there to the client's answer, which waits for a second round of tags | 0.17 to 0.71 |
| The client's exit | 0.02 to 0.03 |

**Half of the gap is the client's start,** before the job's clock runs. The rest is two rounds of tags. No step waits for a timer.

## The options

None of these was built.

| Option | What it could save |
|---|---|
| A resident client | 0.8 s. [The start](command-start-up.md) has been worked on three times, and the launcher's shell is 0.05 s of it |
| Tag each part as it wins, under a number that is logged when the reduces begin | 0.25 s. A part that is made again would need its tags again |
| Answer before the second round | 0.3 s. It is what lets a recovery tell a commit from one that failed, so it stays |
| Start maps before the layout | 0.3 s, but a run's sections are its ranges |

## Tidying up after the answer

At the commit the leader told every peer to forget the job, and ordered 27,000 copies of runs deleted, all ahead of the second round of tags. Both now wait for that round, for half a second at most.

| Seconds, on the Fleet | Before, four calm jobs | After, eight |
|---|---|---|
| The client's time less the job's own | 1.3 to 1.6 | 1.0 to 1.4 |
| From the commit to the end of that round | 0.17 to 0.71, in three other jobs | 0.19 to 0.29 |

The machines were others, and slower. On the Office, where this took 1 s, it has not been timed. The first round still takes 0.26 to 0.55 s, with its two records.
