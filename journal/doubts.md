# No doubted output counts

A worker reports [doubts](disturbed-tasks.md) beside a script's output: a program that was missing, crashed or exited with an error. The question is what the leader does with them.

## The problem

0.5.0 tried to let every sound script commit, even one that has an error on every PC. So it ranked one task's outputs from several PCs, and fewer doubts won.
Each wrong answer that testing found got a further rule, and each rule had a twin. `SecondOpinions` and five companions came to 831 lines, with a probe task and a field in the log.

| Case, on real processes | 0.4.0 | 0.5.0 |
|---|---|---|
| One PC of four fails before the script's two harmless errors. 800 records | 600, exit 0 | **0**, exit 0, in 37 attempts |
| The same PC's error hides among eight harmless ones | 600 | 700, exit 0, in 26 attempts |
| A sound sample that logs missing files | right | fails |
| A sound map that logs "No data available" | not run | each task runs ten times |

The first row is the design's fault and no slip. The PC that fails earliest has the fewest doubts, so ranking sends every task on until it meets that PC.

## The options

| Way | Verdict |
|---|---|
| One more rule for each row | The last five had each bred a new case |
| Ignore doubts, as 0.4.0 did | 600 of 800, in silence |
| Export `SHELLOPTS=pipefail` | Only Bash reads it. It gave 800 where the pipeline came last, and still 600 if an `echo` followed. It failed the sound `seq 1000000 \| head -1`, and the sound `if seq 1000000 \| grep -q 7` gave 0 lines of 8 with exit 0 |
| Fail the job at the first doubt | One PC of 4,000 with a full disk ends the night |
| **The PC leaves the job, and the job fails if many have** | Chosen. `Doubts` has 137 lines, and the product's source is 649 lines shorter |

## The rule

- A doubted output never counts. Its PC gets no more of the job's tasks, and its other attempts are dropped. What it won without a doubt stays.
- The job fails if half of the PCs that were given its maps, or its reduces, have left. Otherwise a harmless error would drive out every sound PC, and leave the job to one that fails in silence.
- It fails if one task is doubted on three PCs, so one bad record costs three attempts and not half an office.
- An output with no doubt, but fewer records than a doubted one of its task, is dropped once. The next PC's counts. So a doubted task [stays in one piece](bugs/departure_forgets_doubted_length.md) until it is won.
- `--allow errors` turns all that off. It is part of the program, so kept state that was made with it is not reused without it.

"Half" needed two refinements, both found by thinking the first attempts through. A faulty PC finishes first, so PCs count from when they are given a task, and not from when they finish one.
And in a job with one reducer, one PC is always half. So idle PCs count too, up to six in all: it takes three to end a job, or half of a smaller office.

At first nothing was logged, and [a new leader forgot how long a doubted output was](bugs/new_leader_forgets_doubted_length.md). Each output that doesn't count is now a record. Sending the length along with the next attempt would have needed no record, but it is lost with that attempt's PC.

Of the C library's 133 texts for errors, 16 are now doubts: those that a tool gives when it is missing or its PC can't run it. Under the old rule a needless doubt cost time, but now it costs the job.

## What it costs

- A script with a real error on every PC needs `--allow errors`, and is then unprotected. Three of our own tests were such scripts, all of which try what confinement forbids. So is a command that names a locale which no PC has.
- A job fails, where it waited, if three PCs that lack a tool get one task in turn. If a tenth of an office lacks it, that is one in a thousand of the tasks that start before those PCs have left. The guard against a bad record can't tell the two apart.
- A PC leaves for good even if its doubt would have passed, as a nearly full disk may.

## Failed backups

A backup that can't have the first attempt's lock fails at once, and the fourth ended the job. Now a failure beside an older attempt is excused, and that attempt gets no more backups unless its PC falls silent or its transfer stands still.
Excusing every failure that has a rival was rejected: attempts that always overlap would never end a broken job.
