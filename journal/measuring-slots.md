# Showing where a job's time goes

0.5.0's `job explain` had sums of the winners' fetch, run and store times, and rules on top of them. Users found the rules false. A PC that was 1.6 times slower gave "No time was lost", and one 6 times slower gave "Skew". A key with 90% of the rows was missed. A join on an idle cluster "lost 12.5 s while other jobs had the slots".
None of that could be mended by a better rule, since the sums don't hold the answer: they have no PCs, no idle time and no CPU time. To find that the leader was the limit on 4,000 peers took a patched build and a meter on each machine.

## Who measures, and what is logged

| Option | Why not, or why |
|---|---|
| The leader times attempts' stages | It sees labels, a heartbeat late. "Computing" would hold sleep, disk and a crowded machine alike. With leases it doesn't even see a map begin |
| Each winner's record carries its times, and the seats add them up | Exact across a failover, but some 30 bytes for each of a million maps, a row for each PC in every snapshot, and nothing from a slow PC whose only task loses to a backup |
| **Each PC keeps running sums for each phase. The leader keeps the latest from each, and logs only the table** | Chosen. A session starts from the whole truth, so a new leader has all the sums again. Nothing grows with the maps |

A PC sends its sums with its first task, when it runs out of tasks, and otherwise every tenth of the time so far, from 1 s to 30 s. They ride on reports that go anyway. The table is a few hundred bytes. It rides on the commit, on the first record after the last map, and on any record 2 s after the last table, or 1 ms for each row if that is longer.

The price: a PC that left before a change of leader is missing from a phase that wasn't over. The killed leader's own PC is one.

## What it costs

`bench/risk --gb 3 --warm-runs 6` on a quiet machine of 32 cores, before and after in turn: warm jobs took 1.69, 1.50 and 1.52 s before, and 1.49, 1.52 and 1.38 s after. Nothing shows.

The leader's part was timed alone, with accounts of 10,000 PCs in two phases, the quick compiler only, and an overloaded machine. An account is about 100 bytes, and takes 2 µs to parse and keep. The table is 464 bytes.
Making it was guessed at half a microsecond a row, and took 110 ms, which a dashboard would have asked for every second. Medians and means from 500 of the PCs brought that to 56 ms. A finished phase is now made once, and a running job's table is shown for 1 ms a row before it is made again. So it takes under 1% of the leader's thread.
The leader's time for each map was not compared in `bench/coordinator job`: that run was cut short by its time limit.

## What is divided

The unit is a slot's time, and not the machine's cores. `/proc/stat` would count the owner's programs, other jobs and, on a test bed, ten other peers. A slot belongs to one job at a time, so each moment has one use, and the shares add up without scaling. `SlotMeterTest` and `TimeTableTest` check that on a PC and across churn.

| Measured | How |
|---|---|
| CPU time | The worker's, with its scripts', shared among the tasks that run in it. A task's own thread would miss scripts, DuckDB and the compilers |
| The rest of a task's time | The worker already looked at its threads' states five times a second. Those looks divide it into disk, sleep and waiting for a core. Short tasks get few looks, but without bias |
| Free slots beside a transfer | Stopwatches round the PC's syncs and its questions to the leader; then whether bytes moved in the last half second |
| Free slots with nothing to do | The leader's fault if a first try comes next. If a backup or a rerun comes, no leader could have given it sooner, so the order says which it is |

Three things are estimates. The peer's own CPU time counts as sending, as far as tasks waited for a core. That takes in its compiler and a seat's work: a first job of scripts on three fresh peers showed 15% sending with no data to send, and the second 3%.
A PC that finishes after the 90% has its sums cut in proportion. And a store that waits for another PC's disk shows as sending or as `other_pcs`, since only the PC's own syncs are timed.

## Slower, or more work

Both give a long task. A slower PC is slow at all its tasks, so its pace for each record is compared with the median PC's. It takes the lesser of two ratios: the mean, which a dear task sways, and the lower quartile, which small tasks' fixed cost sways.
A PC is also slower if its tasks were kept from the cores more than the median PC's. That is the only sign from a single task, so an old CPU with a single task is called `more_work`.

| Wrong at first | Seen | Now |
|---|---|---|
| A PC's pace was its median task's | A PC with two held tasks of three was "3.8 times slower" | The lower quartile |
| The time between the first and the latest account, by the leader's clock, less what they covered, was absence | 2 ms of absence in a calm job. A frozen leader would have made it seconds | Within a session the PC's clock counts, set by its quickest message |
| A lone task's slowness was its wait for a core over its CPU time | A script that slept for 3 s was "slower" by its cold start | Over its whole time |
| The wait for cores counted only for a PC with one task, and only once it had had 50 ms of CPU | `ExplainIT` once found a PC that ran a twentieth of the time called `more_work`. Which of the two rules did it was not traced | It always counts, after a second in the slots |
| A slow PC's loss was reckoned from its tasks that had ended | A throttled PC went unnamed again, in a job whose two backups won. Its own two tasks seem to have run until the commit | From all its slots' time |
| A waiting PC was explained by its largest share | "It lost most time in tasks that slept", where all slept alike | By its largest excess over the mean PC |

A real peer whose scripts were stopped for 75 ms in every 175 or so was found to take "1.6 times as long as most PCs", and the same job without that had no such finding. Its reason among the last PCs was `fault`, probably because an attempt there gave no result.

## The join

That finding didn't come from the sums. The forecast counted the slots that other jobs held, and a query's stages are jobs. It now counts by query. It stays beside the table, because only the leader knows whether a job wanted the slots that others had.
The estimate of what absent PCs cost stays too, with its known bug: a PC that never came has no account.

## A query's progress

It was the stages done over the stages known, and each new stage raised the divisor. The number of stages isn't known in advance, since the cut depends on sizes. With *d* stages' worth done, it is now *d* / (*d* + 1), and the answer's stage takes what is left in a straight line. The leader also keeps the highest figure, for work that is done again. A new leader may start a little lower.

## Tonight's quota

The dashboard can't know tonight's job. It takes the largest of the user's last day of jobs, output and shuffle together, since both count until the commit. With no such job it could have assumed the input's size, but that would keep an office with 60 TB of history amber for no reason. So it only warns below a twentieth of the quota.
