# Sites, and a rate for each link

## The problem

A second office could only be declared as another floor. In a trial behind 200 Mb/s, its link carried 206 MB for a put of 141, and 6 chunks of 56 got a copy there.
One speed, the lowest that any PC stated, paced every floor. And a building with most of the floors drew most of the seats.

## Naming a place

| Option | Verdict |
|---|---|
| A field for the site beside the floor | Some 60 files compare floors, and logged bands name them. Each would have taken two buildings' third floors for one until it was changed |
| A type for places throughout | The same change, in files that were all being worked on, and a new form of logged bands |
| **The floor is a path,** `/north/3`, as Hadoop's racks are | Chosen. What compares floors stays right, and nothing stored changes. Without the first slash, an old floor `2/east` would have become a site |

## Where copies go

Two copies in each of two sites looked cheaper than a copy in each of three: one crossing a chunk in place of two. But each site builds its own share of the parity, and would read the third that it lacks.
Both come to two crossings, and the second leaves every building able to map every chunk. With 54% off and one building dark, 20% of the chunks then lack a holder, against 22%. These are calculated.

| When a put crosses | Verdict |
|---|---|
| Always before it is acknowledged | A put runs at the narrow link's speed |
| Always afterwards | A campus gets a window of risk for nothing |
| **Before, unless the link is stated to be slower than a port** | Chosen. The default is the safe one. With fake peers, 24 chunks cross a narrow link 24 times, parity and fourth copies included |

A client's site comes from its address. The leader sends it with the locations, and the client chooses. Leaving far holders out of the answer would have been shorter, but a reader needs them when the near one fails.

On 16 floors, each floor would have read a whole group to build its two parity objects. Now one peer builds all 32 if the group is strewn over more than three zones.

## Pacing

The old controller limits what leaves each floor. That can't protect a slow link from what is sent *into* it by many fast ones.

| Option | Verdict |
|---|---|
| An allowance for each pair of floors | 48 numbers in every heartbeat, each way |
| **A controller for each site's link, and each slow floor's,** with the sides "inside" and "outside" | Chosen. It is the two-floor controller unchanged. A campus has three more numbers |

A stream's first frame now names its opener's floor, since the other end sends most of the bytes. A round trip across a named link isn't shown to the floors' controller, or a queue between buildings would slow every floor.
A queue between two sites is blamed on both their links, so an unstated slow one can briefly hold back a fast one that was talking only to it. None of this has met a really capped link between sites.

## Seats

Sites count only when there are three. Of two, one has the majority anyway, and spreading by floor makes that the larger.

## What each part gains by itself

| Undone | Seeds 7,000,000 to 7,000,059, of which 30 have blackouts | A site with 9 floors of 11 goes dark |
|---|---|---|
| Nothing | All pass | An answer within 10 s |
| Copies by site | In 6, the job waits for the dark site | |
| Seats by site | All pass: their sites have equal floors | No answer |

A two-floor coarse office (200 busy PCs, three nights) gave the same report, to the byte, before and after the model learned of sites.

## What went wrong

- **Evening out by site, and trimming by floor.** A branch of one floor got its second copy, which was then the most crowded and was trimmed, for ever.
- **Parity crossed although its chunks were about to.** It waited only if a far *term* was queued to be copied, and a far parity object never is: 26 crossings for 24 chunks.
- **A job's output was held back from a narrow link as a put is.** On real peers a site was killed a second after the commit, and a part was out of reach. The job already judges whether its output can cross in 10 s, so placement now leaves that to it.
- **A wrong guess about missed nights.** In the modelled company, the chunks out of reach were of groups with no parity, and the disks were at their limit. Letting parity pass the limit saved neither night that was tried, so that was taken out again.
  The likelier cause is that parity needs all 32 chunks in reach at once, which is rare with over half the PCs off. [That was wrong too](dark-nights.md), for the most part.
- The model of a night loaded one parity object a chunk, too few below 64 PCs. It looked like a scheduler stuck at 99.7%.
