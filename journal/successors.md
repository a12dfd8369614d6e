# What a successor needs before it can deal

## The problem

A killed leader cost the job on 4,000 real peers 18 s, and a frozen one 20. The target is 1.5 and 3. [Leases](leases.md) had not helped.
Much of that was a successor booking [other depots and homes](shelves.md). This entry is about the rest, which stand-ins show. One takeover of 4,000, with the quick compiler:

| Seconds after the kill | |
|---|---|
| 0.1 | An heir is elected, and has committed its first entry |
| 0.45 | It has taken up the job, and only now tells anybody |
| 0.8 to 2.4 | It takes in the hellos, with the results of all maps that ended meanwhile |
| Then | It asks for the inventory of each disk that differs from the catalogue. Until that comes, the peer's copies don't count. Every disk with an unreported run differs |
| 8, if anybody is missing | It is sure who has left. At 10,000 peers that was 17 s |

Meanwhile every peer asked a random seat who leads. And an heir told each peer of one new leader only, so for 3 ms a peer after a change, most would not have heard of the next.

## The options

| Option | Outcome |
|---|---|
| Peers report to the heir too, which keeps a roster of its own | Not built. Of a hello's 0.18 ms, the roster and the disks are two fifths. The rest is the peer's attempts and results, which any successor must take in. A second stream of reports would cost every peer and the heir all night, to save 0.3 s |
| Log the leases, and deal before the hellos | Not built: a successor's thread is full while they come, so it could not deal anyway |
| Put the results' records off until it has dealt | Not built. It would move about a second of work, and remove none |
| **Remove each wait that isn't work** | Built, as below |

## What changed

| Wait | Now | By itself |
|---|---|---|
| The check of each disk | A peer vouches for its disk, if a leader has found it true within ten minutes and has logged every copy that it has since gained or found damaged. Its copies then count at once. Differences are looked into as in any session | Inventories in a job with a kill: 553, then 169. A calm job had 26 to 96. None is waited for |
| Being sure who has left | Two seconds, once over half have come and none has for a second. Only a leader that few have found waits for all their turns | By the rule: 8 s to about 2.5 on 4,000, and 17 to about 4 on 10,000. Renewing runs before that was a rule of its own, and is gone |
| The news | It goes out before the job is taken up. An heir tells of every new leader, for as long as the connection lasts | The first is 0.3 to 0.5 s, by the log |
| Questions | A peer that has an heir asks no other seat for 1.5 s | 16,400, then 11,000. Of those 4,000 call the new heir, and 4,000 go to the dead leader |
| Turns to connect | A millisecond for each peer that has no connection to the winner, not for each of the office | Not timed: an heir won every election here |

**A wrong guess:** that a check within ten minutes was enough, unless damage had been found. The simulator then ran a map again whose only copy had been rescued just before the change, and never logged.
The inventory used to find that. So each order now says how many of the peer's reports the log has, and a peer with an unlogged copy doesn't vouch.

**Tried, and taken out:** dealing once nine in ten have come. In one starved run the survey had begun only 7 s after the election. But with that rule a test found a late home's range given to a second peer as well.

## What still grows with the office

- A trickle of stragglers, ten in every 0.4 s, can still hold dealing up for 1.5 ms a peer.
- Heartbeats are a second apart from 1,000 peers on, and a quiet leader's up to five. Both are rates with a ceiling, and a peer with an heir waits for neither.
- A new heir is called by 300 peers a second. If the leader and all three heirs go together, the office needs a millisecond's handshake for each peer. That is one exodus of 30% in a hundred.
- A frozen leader is given 2 s from 350 peers on. We left that: a leader's full collection took 0.74 s here, and [1.6 s with 250 TB](leader-cost.md#10000-stand-ins-on-real-seats).

## What it costs now

`bench/coordinator job --hosts 6` with 4,000 stand-ins and 36,000 maps, on a quiet machine of 32 cores. The two builds took turns, three times each. The earlier is d481870a, and its leader was killed in its second job; the later's was in its third.
The later also has other changes to dealing and depots, and the rule for stragglers. It still has the feed of map outputs.

| Median (range) | Before | After |
|---|---|---|
| The first job, s | 21.2 (20.2 to 23.4) | 17.0 (16.6 to 17.7) |
| Its ms a map | 0.34 (0.33 to 0.38) | 0.22 (0.21 to 0.23) |
| The second, calm, s | Not run. In an earlier pair it was no quicker than the first | **13.7** (12.8 to 14.1) |
| Its ms a map; the thread's share of the maps' time | | **0.149** (0.130 to 0.155); 67% |
| With the leader killed, s | 21.5 (21.1 to 21.7) | **16.3** (16.3 to 16.5) |
| The longest that no map finished in it, s | 0.12 (0.11 to 0.19) | 0.17 (0.15 to 0.59) |
| The thread with no job, just after the joins | 18% | 11% |

So a kill costs **2.6 s** over a warm leader's job, and nothing over a cold one's. The target is 1.5. Leases cover the pause in both builds: stand-ins move no bytes, and never showed the real 18 s.
These maps take 0.1 s, so the stand-ins ask for all that the leader can deal. At the real office's 2,300 maps a second, 0.149 ms would fill a third of the thread.

On a machine with two or more busy threads for each core, and maps of 0.3 s, a calm job took 23.8 and 23.9 s. With the leader killed it took 35.0, with no map for 3.5 s. With it frozen it took 31.6, with none for 2.3 s. Those are single runs.
A successor that must share its cores is therefore far from the targets. None of this has been timed on real peers yet.

## What stands in the way

A successor is warm in what it knows, and [cold in its code](leaders-compiler.md). On the quiet machine it spends 0.21 ms on a map where its predecessor spent 0.15, and on the busy one 0.43 for 0.29. It also begins with seconds of results to take in.
So it is the job's limit for the rest of the maps, and leases that it can't refill are soon used up. A job whose maps take minutes would not notice. One of 20 s does.
