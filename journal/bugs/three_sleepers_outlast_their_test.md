# A test of three sleepers failed now and then

**Found by** a full CI run, once. Ten reruns passed, and no log was kept.

**How it showed.** `JobFaultsIT.aMapperAReducerAndTheLeaderSleepAndChangeNothingWhenTheyWake` waited over 60 s for five reducers.

**Cause.** The test was wrong. Its three sleepers can be the three holders of one run, and the job then [waits two minutes](napping_holders_rerun_finished_maps.md) before it maps again.
That needs some maps to finish before the first sleeper sleeps, which happens only if the test's own thread is late. It also needs the leader to sleep before the last copy has been rescued.

| The test's steps on real peers, on a loaded machine | Runs | Waited 124 s |
|---|---|---|
| As they were | 31 | 0 |
| With a pause of up to 4 s before the first sleep | 33 | 3, each with runs that only the sleepers held |
| With a pause of 2 to 4 s, and the fix | 109 | 0. In 29 the leader had a last copy at first |

**Fix.** Before the leader sleeps, the test waits until every run has a copy on a PC that stays awake. Mostly that is so at once, and otherwise after about 2 s. A model that had not made the change checked it. Its limits are the same, and it now also demands that no finished map runs again.

**Tests.** The two halves are forced in the simulator: `NeedlessRerunsTest.holdersThatSleepOnAreAwaitedForTwoMinutesAndNoLonger` and `aLastCopyIsRescuedSoThatItsHolderMaySleepToo`.

**Twins.** None was found by reading the other tests that stop three peers or more. They wait for a rescue first, bring every peer back, or have no finished map at that moment.

**A wrong guess:** that the input was out of reach. It has four copies here, and the maps had all finished.
