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

## Finer rules and figures

[The manual](../docs/places.md) has the common case. Figures that name no release may be from one before 0.4.0.

Each PC is on a switch, on a floor, in a **site**: a building. An office in one building names no site, and needs nothing on this page.

    deskfarm peer join TOKEN --desktop --site north --floor 3 --switch 3c --disk 200GB
    deskfarm admin policy --links links.csv

[The table of subnets](../docs/places.md#subnets) can give the site instead, also to PCs that have joined already. PCs that name none make up a site of their own.

### Links

Each line gives the rate, each way, of the link between one place and the rest. `*` is every place of that kind with no line of its own. There may be 1,000 lines.

    site,*,10Gb/s
    site,branch,200Mb/s
    floor,north/3,1Gb/s
    switch,north/3/3c,1Gb/s
    machine,pc17,100Mb/s

With no sites, leave out `north/`. A link that isn't in the table has this rate:

| Link | Rate |
|---|---|
| A machine's | Its `port_bits_per_second`: 1 Gb/s |
| A switch's | Ten times that |
| A floor's | Its PCs' `trunk_bits_per_second`: 20 Gb/s |
| A site's | A floor's, until the leader sees a queue on it |

Repair keeps to [its share](../docs/store.md#repair) of every link. Peers hold all bulk data to 92% of each site's and floor's link, so a slow one slows only what crosses it.
A client's own transfers aren't paced. State a slow floor's link: if the leader has to find it out, it may hold the site's other floors to the same rate.

### Where data goes

| Sites | A chunk's four copies, or [three](../docs/store.md#less-disk) | Its parity |
|---|---|---|
| One | Two on each of two floors | Alike on all floors |
| Two | Two in each | Half in each |
| More | In three of them; in two if their links are narrow | Alike in all |

A site's link is **narrow** if it is stated to be slower than a PC's port. A site behind one gets none of the others' data if two other sites have fast links.

Over fast links, a put is in a second site when it is acknowledged. A client doesn't wait for a narrow link: it writes three copies in its own site, and one then crosses, ahead of
all other extra copies. **That takes 5 s, and the time that the waiting bytes need at half the link's rate,** or at a fifth while a job runs. So 1 GB of CSV, stored as 240 MB, needs 25 s of a 200 Mb/s link.
The other site must have a PC on with 15% of its room free. A job's output crosses as it is written, unless that would take over 10 s; then it follows the commit in the same way.

`fsck` counts the chunks that have yet to cross as `in_one_site`. They can't be read while their site is dark.

Readers take the nearest copy. A client's site is that of its subnet in the table, or of a peer on the same PC, or else the largest.

### A job across sites

Each site reduces a share of the keys, by its PCs, its disks and what must enter and leave by its link. A [pure map](../docs/java-jobs.md#pure-maps) runs in every site that holds the split, so only what a site lacks crosses.
Behind a slow link, a site also rebuilds some of that from parity. A floor whose link is stated at under half its neighbours' counts as a site of its own.

If PCs are woken and the sites are unevenly full, a job of over 11 minutes first waits up to 135 s to see who comes.

### A dark or cut-off site

Of three or more sites, none keeps a majority of the seats if the others have enough desktops on. Two sites need [a witness](../docs/places.md#a-floor-or-a-site-goes-dark) in a third place.
`status` names a site that the office can't do without as the `vital site`. A site that returns has its share of the seats again within 30 s, and then of what was put meanwhile.

While one site is away the others go on: commits resume within 10 s, and jobs make again what only that site had. PCs and clients inside a cut-off site wait.

`bench/sites` runs the risk job over 6 GB on 60 peers in three sites of four floors, on 10 cores. Each site's link is capped at 30 Mb/s, with a round trip of 5 ms. It needs root, `vde-switch` and `vde-wirefilter`.
These are single runs. Every answer was DuckDB's. The waits include the start of a command.

| From 8 s into the job | The job, s | Another client's longest wait for a commit, s |
|---|---|---|
| Nothing happens | 53 | **13.8** |
| The leader's site is cut off | 58 | 6.5 |
| Half of each site's PCs go, a site at a time | 77 | 6.8 |
| The leader's site goes dark (4 GB, 20 Mb/s) | 62 | 6.3 |

**So slow a link is still overrun.** It loses packets and seats move, and the model's 32 s for the calm job is 40% too short. [The journal](three-sites-bed.md) has every run.

[The results](../docs/results.md#simulated) have simulated nights for a larger company.
