# A deposed leader made a sound office pass for one restored from old disks

**Found by** a model, as lead developer, in a search of 2,001 seeds: seed 2001871 at a985d333. It was not shown on real processes. No release had the bug.

**How it showed.** After two network cuts, with nothing restored, a read was refused: "its seats must have been restored from old disks ... run 'deskfarm admin recover'".
The leader also counted itself contradicted for the rest of its reign, which is what lets a recovery go ahead beside a live leader.

**Cause.** A keeper disowns a draft whose history lacks a change of its own copy, and two such keepers make the leader refuse. A deposed leader's history lacks changes too. That went wrong in two ways.

- The deposed leader believed the keepers, and refused its clients without asking whether it still led.
- Its draft stayed with the keepers, who went on answering for it. A later leader took those answers for a verdict on itself. This was the seed's way.

**Fix.** A keeper's answer counts only if it is about a piece with this leader's own lineage. Every refusal for lost history waits until a majority has confirmed the leader.
The twin was `KeeperFeed.refused`, which dropped a keeper for another leader's finished draft.

**Test.** `DeposedLeadersTest`. Without the fix, 7 of the 8 seeds of the first way fail, and 3 of the 8 of the second.
Two earlier versions of the test passed without the fix: an idle leader asks its keepers nothing, so it needs a change under way when it is cut off.

**Cost.** None.
