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

## What is left

The model has no lost packets. On the bed a brief overrun silences the leader for a second or two, and seats then move. We suspect that the new standbys' catching up, which nothing paces, keeps the link full.
The leader's link carried 3.7 MB/s while the senders were allowed 2. The host's TCP was BBR, and one peer had sent 2,778 segments again. Neither cause was isolated.

A dark site's band goes whole to the site with most slots. In the last run that one held 58% of the input, and the other 81%.

**Wrong guesses.** That doubling from an even share would be gentle: a newcomer inherits what the others have reached. And that 0.4 MB/s from an idle leader was its log; it went to the client that polled `status`.
