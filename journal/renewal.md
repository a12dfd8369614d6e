# When to copy a running job's output again

## The problem

Release 0.3.0 copied a run or a part only at its last present copy, and a sleeper counted as present for 6.25 s. It was also chosen as a source, and a copy to one waited for its session to end.
On 1,000 peers a storm made 13% of the finished maps run again.

Every option below counts only holders that answer, gives no copy to a suspected peer, and orders a copy again at once if either end falls silent. They differ in how many copies they keep, which is the job's `--live-copies`.

## On 100 real peers

The bed is [that of the other waits](storm-waits.md#method). Each row ran on one cluster, one job after another. Cells are seconds, CPU seconds, and finished maps run again of 456. The mark ¹ shows which ran first.

| Wave | 2: last copies only | 3: copy while two remain | 4: a fourth copy at once |
|---|---|---|---|
| Calm | As 3 | 14.5, 142 and 12.0, 115 | 13.6, 131 and 15.5, 149 |
| Exodus 2, played late | 16.2, 157, 0 | ¹17.7, 173, 0 | |
| Sleepers 2, played late | 20.7, 160, 0 | ¹25.0, 203, 15 | 19.0, 180, 0 |
| Sleepers 5 | 13.6, 129, 0 | ¹16.2, 157, 5 | 16.3, 153, 0 |
| Sleepers 3 | 14.0, 129, 1 | 14.8, 136, 2 | ¹17.8, 166, 7 |
| Storm 1 | ¹24.2, 230, 14 | 27.0, 264, 9 | |
| Storm 2 | 21.6, 192, 1 | ¹24.4, 241, 2 | |

**We expected 3 to win here, and it didn't.** It was slower in all six pairs, by 6 to 21%, and reran no fewer maps in all. Later jobs on a cluster are faster, which favours 2 in five of the pairs, but the sixth agrees.
This bed is short of CPU, and each copy costs some. Its runs are so small that a last copy is rescued in a moment, and what is lost goes when three holders fall asleep within the time that it takes to notice one.
Nor does a fourth copy end those losses, and it costs a calm job about a tenth. So it is off. Parity for runs was not built: a gatherer wants 9 kB of a run, and would have to rebuild it from a whole group.

## In the modelled night

| `sim --full-size --exodus early` | Seconds; calm | Maps run again |
|---|---|---|
| A quarter of the size, release 0.3.0, with no sleepers modelled | 275; 262 | 1 of 17,593 |
| The same, with runs and parts always copied at two | 290; 257 | 0 |
| Full size, with sleepers; both copied at two only while churn is fast, so never | Every range was reduced by 485, but no commit came while the exodus lasted; 461 | |
| **The same, with parts always copied at two** | 509; 461 | 22 of 32,563 |

The disks are 98% busy while maps run, so renewing runs cost 15 s to save one map. An exodus over ten minutes leaves ample time to rescue a last copy.

**A wrong guess:** that the same holds for parts. A part has many chunks, each with holders of its own, and is lost with any one. Reducing it again takes 30 to 60 s, in which more are lost. The disks are a third busy by then, so those copies are cheap.

## The choice

Parts are always copied at two. Runs are while more than one PC in 50 has gone within 10 s, which a real exodus doesn't reach, and a squeezed one does at once.

For runs that is slack, bought at about a tenth of a storm's time on the bed above. It does save a map whose last two holders go together (`LostRunsTest`), and we expect it to matter where rescues queue, as on 1,000 peers. There third copies [kept last ones waiting](a-real-storm.md), so depots now [rank them](renewing-ahead.md).

Still to try: one set of holders for all the chunks of a part, so that far fewer sets can be lost.
