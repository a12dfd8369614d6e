# Depots list their runs, and readers need no feed

## The problem

The leader named every run to every home, in [editions](gathering.md#the-feed) that [homes relayed to each other](relayed-editions.md), and every home polled it.
Its bytes grew with runs times readers, and a home that lacked one run asked five times a second. We took this for the bulk of its load on 4,000 peers.

**That was a wrong guess.** A profile of the real Fleet, which came while this was being built, gave the feed 1% of the leader's thread when calm and 4% in a storm.
On the modelled Office it was 4 to 10%. The change was finished for what it does to a new leader and at larger sizes.

## What was built

- The leader writes each winning run into one of at most 128 **lists** for its band. A pair of depots keeps the list of its own runs. Readers stand in for a depot that has gone,
  and keep the lists of runs that lie with no depot, such as kept state.
- A reader is told, in rounds, only where each list ends: its length and a hash. It asks one keeper for the new pages, then the other, and then the leader.
  So a keeper can delay the leader's word, but not change it, and peers that disagree cost only time.
- When a listed holder goes, the leader lists its runs again. That now costs it two messages, so it is done in any weather. Only a reader that misses a run says anything to the leader.
- A reduce's order comes behind the last round. `Winners` still refuses a reduce that read other runs than the winners.

## Options

| Option | Verdict |
|---|---|
| Writers label their runs, and depots serve whatever they hold | It needs no leader at all until the reduce. But readers would fetch losers, of which the leader may never have heard, and a depot that restarts forgets its labels. Both need a set to be reconciled with the leader, by buckets or an invertible Bloom table. Kept runs would still need the leader to tell their holders |
| Every holder is a source, and the order names them all | In a real night that is 2,000 contacts to each of 4,000 readers: 280 MB from the leader, and 700 for 10,000 PCs. Hence the cap of 128 lists |
| Readers find the depots by asking each other | No cap is needed, but a broken link hides runs until the reduce |
| One list, with a standing relay for every 32 readers | The least change, but still runs times readers over 32 |
| A list and its pieces in one request | It saves 0.3 ms for each depot and round, but the keeper must guess what the reader holds. Rounds were made larger instead: 256 kB for each list, and [later 1 MB](serving-pieces.md#what-a-request-costs-on-real-machines) |

Only the chosen one was built. The others were weighed on paper.

## What it gained

This is the Fleet in the full-size simulator, before and after this change and [the logged depots](shelves.md#a-new-leader-keeps-the-depots) together. Storms are means of the same five.

| | Before | After |
|---|---|---|
| Calm: seconds; the leader's thread; what it sent | 29.1; 32%; 34 MB | 29.2; 28%; 8 MB |
| Storms, likewise | 48.5; 58%; 68 MB | 47.6; 55%; 19 MB |

The times don't differ by more than chance. The model charges nothing for a list's own request, which costs real peers about 0.3 ms. `ShelvesTest` counts that each run is named to two peers, with 3 readers or 30.

**A bug that a fault test found.** A run whose holder was suspected was listed without it, then with it because a reader missed the run, and so on five times a second. Each listing made the reader start afresh,
so it never said for long that it lacked the run, and a job on a failing floor never ended. A missed run now stays missed until it arrives, and keeps its suspected holders.

## A flaw that the old feed had

A new leader listed each run with those of its holders that had found it so far, often none. Homes then said that they lacked 200 runs, the job took every run to be needed,
and **the leader logged each holder that was still on its way as having fallen silent.** Each then needed another record to come back. Where only a run's writer had come,
homes connected to that. A list now names the holders that the log has as present, until the leader is sure who is there.
