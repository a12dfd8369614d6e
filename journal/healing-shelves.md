# Holders heal their runs themselves

**This was taken out again, since [it stalled a real storm](#on-real-peers).** The code is in ee54ae06 and b441407c. The changes to the gauge of churn stay.

## The problem

In a storm on 1,000 real peers 799 finished maps ran again, and the job took 110 s against 28 calm. The leader's thread was running or waiting for a core 94% of the time, and a quarter of its work was repair.
Only it could notice that a holder had gone, choose another and order each copy.

We traced every lost run of two simulated storms. Some holders went while there was no leader. But most runs were lost **in a queue.** All renewed copies went to a floor's 50 depots, a depot that left
needed 540 MB copied, and in the exodus a third copy waited for seconds. When both depots of a pair went meanwhile, so did every run whose writer had gone.

## What was built

- **In calm weather nothing is sent.** Once peers leave fast, by [the gauge that was there](renewal.md#the-choice), the leader tells each holder which of its runs it shares with whom, and names some successors. That holds for 20 s under any leader, and is renewed.
- **Holders ping each other.** A crash is noticed in a round trip, and a sleeper in 1.25 s. A holder's first answer gets 3 s, for its handshake, and each false alarm makes a peer more patient. One that finds that it has slept drops its shelves.
- **The first survivor names a successor** for about 10 MB at a time. That fetches the runs, tells the other holders, and tells the leader as of any copy.
- **A successor is any peer,** unless no depot is left among the holders. So readers keep to few connections, and ten times as many peers share the work.
- **Last copies go first,** at the sender and the successor, and have two of a successor's four turns to themselves. Each peer keeps to half of its port.
- The leader still rescues a last copy that has stayed so for a second, and renews large runs and parts, which need its knowledge of the uplinks.

Peers only add copies. One that the log never heard of shows in its disk's digest, and is logged or ordered off like any other. So holders that disagree cost spare copies, or leave a run to the leader.

## Each step by itself

These are the Fleet in the full-size simulator, in eight storms, of which six were chosen because they lost most. A calm job takes 29 s. Any change moves one storm by about 3 s, so the times tell little.

| | Seconds, mean | Maps run again, of 9,100 | The leader's thread, % |
|---|---|---|---|
| The leader renews | 48.4 | 164 | 55 |
| Holders heal; successors are depots, and count as holders once named | 51.0 | 178 | 54 |
| They count once they have their copy, last copies go first, and the leader leaves third copies alone: | | | |
| with no third copies | 46.3 | 300 | 51 |
| with one at a time on each successor | 46.6 | 198 | 50 |
| with three | 46.5 | 132 | 50 |
| Any peer as a successor, and a new leader's gauge begins from the log: with one at a time | 46.6 | 77 | 50 |
| **with two** | **46.5** | **57** | **49** |



The finished code was then played in 15 storms, with healing and without. By then the scheduler had changed, and a calm job took 23.7 s.

| | Seconds: median, worst | Maps run again: mean, worst | The leader's thread, % | It sent, MB |
|---|---|---|---|---|
| The leader renews | 39.6, 44.9 | 82, 389 | 54 | 17 |
| Holders heal | 39.1, 45.0 | 27, 102 | 45 | 32 |

So at worst 1.1% of the maps run again, where the target is 3. **The target for the time is missed:** a storm takes 1.65 times calm. The model charges nothing for the holders' handshakes and pings.

- **A wrong guess:** that the leader's slowness was what lost runs. Taking it out of the way gained nothing, and the first design was worse. A successor with a queue of seconds counted as a holder,
  so last copies didn't know that they were, and the leader copied a third of them a second time.
- **Renewing only last copies** saves most of the bytes and no time, and 3.3% of the maps ran again.
- What is still lost are runs whose three holders go within about a second.
- **The storms are hardly shorter.** Those in which no map runs again take as long as the others. The cores are full until the maps end, with input to fetch and rebuild. Then the last rebuilds take 3 to 6 s with the cores idle,
  and the reduces 9 to 12 where calm ones take 7. The model's leader is also much less busy than the real one, and its storms take less than half as long, so it may understate the gain.

## On real peers

Storm 2 ran once for each build, on the same 1,000 peers.

| | Seconds | Repair, GB | New connections | Peers' CPU s/GB | Maps run again | Changes of leader |
|---|---|---|---|---|---|---|
| 0.5.0, whose slower calm job gave it a slower storm | 101.6 | 64 | 48,000 | 25 | 120 | 2 |
| Holders heal (35cdbd89) | **Cut off at 200** | 281 | 267,000 | 84 | 766 | 4 |
| They don't (bff2d133, with healing switched off) | 100.1 | 91 | 52,000 | 28 | 685 | 2 |

The last build also has [racing rebuilds](rebuild-race.md), and one run of each proves little. But the connections and the bytes are healing's own marks, and a stall is the worst result.

The cause is by reading. Any peer may be a successor, and each then connects to every other holder and pings it. A handshake on a full machine takes longer than the silence that counts as a departure,
so each repair makes false alarms, and those make more repairs. Only a share of the port limited that, and here the cores were the limit. The model charges nothing for handshakes or pings, so it could not show this.

Before another try, the model must charge for them and repeat this stall, and healing needs a budget that falls as a peer's own timers run late.

## A calm job that repaired 31 GB

One of the Office's calm runs did, and a cold one 18 GB. No leader's log was kept, so this is by reading. Those were runs with slow stores or cold peers. A depot that two writers found slow counted as having gone,
and so did a peer that missed its beats for a moment. Eleven such in 10 s made churn fast, and all of each one's runs, about 1 GB, were then copied, which slowed other depots.

`RenewalTest` shows that chain with three slow peers in 120. A complaint is now no departure, and a peer that answers again is taken off the count.

## Switches that went

The leader shared entries of the log between copies, booked links further ahead and gave repair more of them, all only "in a storm". All three now rise evenly with one number, the rate of departures.

Sharing entries at all times was tried first. One test of crowded disks then moved a copy 20 minutes after its put, where it had moved none. That was not traced.
