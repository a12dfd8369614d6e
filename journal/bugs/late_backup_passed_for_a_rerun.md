# A map started after the reduces had, and no rerun was counted

**How it showed.** Once, in CI, `JobFaultsIT` saw a thirteenth start of twelve maps after it had wiped three of their hosts, while `finished_maps_rerun` was 0.

| Guess | How we tried it | Verdict |
|---|---|---|
| A new leader gives up a run whose rescued copy it has yet to log | That scene in the simulator, with syncs of 1 to 800 ms, 35 times | Wrong. Before a rerun the leader waits for one more record, and the copy's is ahead of it. `ArrivingHoldersTest` keeps the scene |
| A rerun is ordered, and its count falls with the leader | A new check in every seed: the log has counted a rerun before it is ordered | A real gap, of one round trip of the log. But the test would have needed a needless rerun first |
| The script of a backup attempt begins after its rival has won | Below | This gives the same symptom with no fault at all |

The test listed the maps' starts when the first reducer began, and took any later start for a rerun. But cold workers make maps late, so 20 of 25 such jobs on three cores started a backup's script.
The last map's script began 27 to 339 ms before the first reducer. With each worker stopped for 0.4 s now and then, as on a crowded machine, one job in 19 had it begin 78 ms after, and no peer had left.
CI kept no logs, so we can't prove that this was its case. Tests on real clusters now keep their peers' logs beside their reports.

**Fixes.** A rerun is ordered only once the log has counted it. A script doesn't start if its attempt has been cancelled, which narrows the window and can't close it.
So the test goes by the attempts' numbers: no map may have been *ordered* after a reduce was. That also catches a rerun in the moment before the old list was taken.
