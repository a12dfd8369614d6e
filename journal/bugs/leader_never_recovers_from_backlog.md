# A leader that couldn't keep up with the heartbeats never caught up

**Found by** a model, [while it measured the leader](../leader-cost.md). Shown with the modelled leader only.

**How it showed.** With heartbeats that would take two, four and nine times all of its time, a request waited 6 minutes, 40 minutes and over an hour.

**Cause.** Peers send heartbeats whether or not they are read, and send more when the leader is late.

**Fix.** If a tick has waited 5 s behind reports, the leader has both ends space their heartbeats by that wait, up to 40 s (`BeatSpacing`). The spacing halves again while it keeps up. It then also judges silence only up to its last tick, since later reports may still be queued.

**Test.** `NightTest.aLeaderThatCannotKeepUpWithTheHeartbeatsCatchesUp`.

**Cost.** A field in the orders. For some minutes after such a backlog, sleepers are noticed later. A leader that stays too slow falls behind again now and then, by up to 25 s in the two milder cases.

**On the way.** The first version queued its own order behind the backlog, so the worst case still took 39 minutes. That case even now works off five minutes of old reports, once.
