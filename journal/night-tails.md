# What a night waits for

Single nights of `sim --full-size`, with seed 1. A list of the last attempts, every ten seconds, showed each cause.

## The early exodus of 4,000 PCs

With nobody leaving, the job took 267 s before these changes and 263 after. Each row includes those above, and other work of the same days.

| Change | Last map, about | Commit | What it then waited for |
|---|---|---|---|
| None | 285 s | 386 s | Backups that fetched 6 GB of input to one PC; stores of 100 s behind one switch |
| A sleeper's large map is divided. A peer that is behind with storing gets no map. Not timed apart | 240 s | 365 s | Two runs were lost during the reduces |
| A large run is renewed on its source's switch, and its last copy unpaced | 265 s | 341 s | One whole map on a PC that had to fetch it, probably a backup that outlived its original |
| No large map is backed up whole the first time | 225 s | 381 s | Two lost runs again |
| **Large runs are renewed unpaced, and through the lulls of an exodus** | 235 s | **316 s** | The last few maps, and ranges whose homes left late |

That is 1.20 times calm, which **misses the target of 1.15**. The mid exodus takes 1.14, and the late one 1.08.

- **A lost run costs a minute,** so one seed says little: the fourth row is worse than the third by luck.
- An exodus takes about 50 copies of runs a second, or 15 GB. Renewal had a fifth of the uplinks, which is hardly more, and still had a backlog at the job's end.
- All the live copies of a renewed run may lie on one switch. If that fails, its map runs again.
- **A wrong guess** was that the tags mattered most. They went nearly one to a message, and now fill half a window first. The commit comes a few seconds after the last range, where it took ten. That helps the calm night as much.
- **Not changed:** a rerun first waits as long as its map took, even if the office is idle. That cost over 30 s in the fourth row.

## Reduces that wait in a queue

In a later early exodus, 99.4% of the ranges were done at 280 s, and the commit came at 307. A few PCs each had several reduces waiting for a slot, while thousands idled.
A queued attempt counted as late only once it had waited as long as a task takes, and those that had waited longest came first. They are the ones that are about to start.

Now a reduce is also late if the work ahead of it on its PC will take longer than fetching its range again, and 5 s at least. The limit keeps quick jobs as they were.

| Early exodus; each pair differs in this alone | Before | After | Backups |
|---|---|---|---|
| 4,000 PCs, whose calm night took 259 s before | 307.1 s | **296.7 s** | 226, then 226 |
| 1,000 PCs and 15 TB, whose reduces are half as long | 266.3 s | 264.6 s | 40, then 41 |

The maps still end 26 s later than in a calm night, with the uplinks full.
The leader's longest actions are at the commit: 0.53 s to apply its record, and 0.38 s for the audit and the manifests before it. Neither has one large part, and neither was changed.

## A company's next night

At a twentieth of its size, the job woke nobody, since it had little to map. So it rebuilt much of its base from parity across the buildings' links.
Kept days with no holder present were mapped again, from input that had to be rebuilt too. No range was done after 345 s.

| Try | Result |
|---|---|
| Wake all, and hold reduces and reruns until they have come | The first range at 480 s. Gathering the recent days queued behind the base |
| Homes keep to the site of their base, and gather for 25 s first | 619 s |
| **The model was wrong:** its ten recent files were 4% of so small a history. In this run a file was about a day. The state also came from a run at the real speed, and other work had gone in | 320 s |

The first two rows share the fault of the model, so what each change gains without it is not known. The target of 300 s is missed.
The smaller files showed [a fault in the wait for woken PCs](whole-company.md), and were kept once that was mended.
The runs of one range have different holders, so some cross a link wherever its home is. Placing them together is the next thing to try.
