# One job silenced its own readers, and then the leader

**Found by** a model, as tester of the limits. Shown on real processes: 1,000 peers, and then three.

**How it showed.** With no fault, a job of 200,000 maps and 4,000 reducers left 1,000 healthy peers with no working coordinator, and couldn't be cancelled. On three PCs, 9,000 maps and 10,000 reducers were enough to stop the maps.

**Cause.** A home looked up all its ranges for each listed run, under a lock that the heartbeats' thread took. When its heartbeats were late, the leader listed all its runs again, so every reader did that again, and was late in turn. The leader then visited every lost output in every tick, sent whole lists until its direct memory ran out, and kept a cancel waiting behind all the peers' reports.

**Fix.** [Six mechanisms](../overload.md), one for each link of that chain.

**Test.** `FlappingPeersTest` had 3,870 runs named again without the fix, and has none. Also `GatheringTest`, `FetchPlannerTest`, `DarkFloorTest`, `BacklogsTest`, `BacklogTest`, `SessionClientTest` and `SeatsTest`.

**Cost.** The leader indexes each finished output by its holders, which is about 2% of a modelled night's CPU time. Listings and answers about the seats have a new field each.
