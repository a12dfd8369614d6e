# Eight sleepers sent every write on their floor across the trunk

**Found by** the full-size night, once its PCs could sleep and its writers carried out the product's own choices ([one model of a PC](../one-model-of-a-pc.md)).

**How it showed.** In `--exodus early` the maps ended at 390 s, where they end at 210 when calm. For the last three minutes the cores were 3 to 6% busy, and one direction of the trunk was full.

**Cause.** A writer listed all its suspects as peers to avoid, and most of those were sleepers that the leader had named to everybody. The leader takes eight such names on one floor to mean that the floor passes no data. So whenever eight PCs of a floor had fallen silent within some seconds, every run and part was placed on the other one.

**Fix.** `Place` lists the peers that this write has failed with apart from its other suspects, and only the first say anything of a floor. It names at most 32 suspects: with 10,000 PCs, requests had grown to 6 kB.

**Test.** `FloorsTest.sleepersDoNotTurnWritersAwayFromTheirFloor`. Without the fix, 21 of its runs crossed.
