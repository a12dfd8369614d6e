# Sparing the floors' links: two changes that gained nothing

All figures are single simulated nights, with seed 1.

## Problem

[The whole campus](whole-company.md) takes 28.8 minutes, with its floors' links over 80% busy. A twentieth with few floors takes 19.6, and so hides that.
A whole night takes an hour to play. So these runs keep all 48 floors, each with a twentieth of its PCs and link:

    deskfarm sim --full-size --office company --peers 500 --floors 16 --data 12.5TB --disk 150GB --trunk-gbit 1 --site-gbit 2

That night maps 8% a minute until the 540th second, and then under 2% for a time. Counting the splits that were dealt gives a rough account of what crosses floors.

| What | TB |
|---|---|
| Gathering the shuffle | 1.5 |
| Rebuilding 9,200 chunks with no holder present, and 5,300 that a site lacked. Each takes a sum from about 14 floors | 1.2 |
| Input for PCs that don't hold it, such as laptops | 1.0 |

## Tries

| Change | What it did | Minutes |
|---|---|---|
| None | 84% of the input was read where it lay | **32.7** |
| A rebuild takes its blocks from the floors that have most, by a greedy set cover | 12.1 floors for 13.7, over all recipes. In the first minutes it saved up to a third | 34.0 |
| Until a site's last maps, quick ones are left to their holders | 89% was read where it lay | 36.3 |
| Both | | 33.1 |
| Chunks with no holder wait until near the end | Stopped at 720 s, with 68.0% mapped for 67.3% | |

**None was kept.** The first two changes are on the branch `company-floors`. The second did shorten a test of 24 PCs in two sites, from 576 s to 531.

- **A wrong guess** was that rebuilding causes the slowdown, since both begin together. The last row slows down just as much with none. The first site has by then nearly run out of maps for its own band.
- **This twentieth is a poor stand-in too.** A floor has ten PCs, so chance makes some twice as full as others. A few links were 99% busy while others were near 50%, and one map took 20 minutes to store its runs. Bytes saved elsewhere may not shorten that.
- So either change might still pay at full size, where floors are more alike. That was not played.

## Left

Ranges are shared out by slots, whatever a floor's link can carry. And a parity group is strewn over all floors: kept to four in each site, its rebuilds would need about a third of the sums.
