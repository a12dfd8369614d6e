# Real peers behind capped and delayed links

## Problem

Pacing between sites had never met a real queue: `bench/sites` only stated the rates. Now each PC has a network namespace, each link a token bucket, and `wirefilter` delays what crosses.

## Runs

Every answer was DuckDB's. A calm job should send a ninth of its shuffle each way by each link.

| Peers, GB, Mb/s | Changed since the row above | Calm, s | Busiest link, MB; its due | Longest commit, s | Other runs, s |
|---|---|---|---|---|---|
| 24, 1.5, 20 | | 34.1 | 81; 19 | 4.1 | Cut off 43.6 |
| The same, on an overloaded machine | Progress for each frame; allowances start from an even share, and double | 28.5 | 55; 19 | 6.1 | |
| 60, 4, 20 | An overrun is made up for | 44.7 | 76; 52 | 8.0 | Dark 62.4 |
| 60, 8, 40 | 1.5 even shares in place of doubling; PCs share all cores | 78.7 | 283; 104 | 9.4 | The evening was interrupted |
| 60, 6, 30 | Far writes are compared with their like; the delay lines get a core | 53.4 | 166; 78 | 13.8 | Cut off 58.3; evening 77.4 |
| The same | Not yet kept: 15 kB/s of the link set aside for each sender's orders and reports | 55.1 | 145; 78 | 12.7 | Dark 108.5 |

The bed changed between rows, so only the first step and the last show a change by itself. An earlier calm run took 38.4 s, with the client wired into a site by mistake.

## The model

It was told the hardware, and nothing measured here. For the last row, three seeds gave 31.0 to 32.8 s calm, which **misses by 42%**, and 116 to 148 s dark, whose median is 19% long.
That agreement is luck: the real job spent its time in maps, and the modelled one in gathering. The evening and the cut were not predicted on this bed.

## What those runs showed

A brief overrun silenced the leader for a second or two, and seats then moved. [Messages on a slow link](messages-on-slow-links.md) has the causes and the fix.

A dark site's band goes whole to the site with most slots. In the last run that one held 58% of the input, and the other 81%.

**Wrong guesses.** That doubling from an even share would be gentle: a newcomer inherits what the others have reached. And that 0.4 MB/s from an idle leader was its log; it went to the client that polled `status`.

## With messages counted

60 peers, 6 GB and 30 Mb/s, on two fresh clusters, in this order. Other work shared the 32 cores; the load is the machine's as each job began. The prediction is the median of three seeds.

| Cluster | Event | Load | Job, s | Predicted, s | Slowest commit, s | Busiest link, MB | Answer |
|---|---|---|---|---|---|---|---|
| 1 | Calm | 85 | 26.3 | 17.0 (-35%) | 1.2 | 86 | DuckDB's |
| 1 | Cut off | 89 | 65.2 | 151.7 (+133%) | 1.7 | 220 | DuckDB's |
| 1 | Dark | 57 | 48.9 | 145.9 (+198%) | 1.4 | 148 | DuckDB's |
| 1 | Evening | 60 | 10.2 | not kept | | | **Out of reach, and not checked** |
| 2 | Evening | 82 | 61.3 | 57.2 (-7%) | 1.6 | 197 | DuckDB's |
| 2 | Calm | 56 | 21.7 | 17.0 (-21%) | 0.9 | 53 | DuckDB's |

**Commits meet their 10 s.** The seats gave up on a lost leader after 0.85 s, and another led 0.1 s later. The 7 s of an earlier run did not recur, and we don't know its cause.
Beside each commit we timed `deskfarm --version`, which calls nobody: it took 1.1 to 2.2 s, so these waits are mostly a command's start.

**The prediction is within 25% in two runs of five.** In the model of a cut-off site, every map is done and the reducers then wait for one site's inward link, with the other way nearly idle.
The real job was bound in the same way, with 220 MB into one site and 42 into the other, but for less than half as long. Why the model moves more was not traced.
It also gave 29.1 s for the calm job before the latest changes to scheduling and to the model, and which of them moved it was not traced either.

**The next gain** is to share a lost site's band between the other two. The same bytes, half each way, would take 38 s of the link in place of 64. Not built.

**The unread evening.** Its job committed 2 s after the first PC left, so it met almost no churn. Why it was twice as fast as a calm one is not known; repair after the two lost sites may have spread the input further.
Then half of the PCs went within 16 s, among them all four holders of one chunk of the output, and the bench stopped there. It now brings the PCs back, checks the answer, and fails at its end; no run has taken that path yet.
The second evening had the same leavers on a fresh cluster, and doesn't show that this can't recur.

In the first calm run the leader also took one site's link to be full at 11 Mb/s, while only the other two dropped packets.
