# Nights with a building dark

## The problem

A twentieth of the modelled company missed 2 nights of 8 with a site dark, and 1 with a floor. The guess on record was new chunks that had no parity yet.
And a model of 2,000 chunks says little of 11 million.

## Seeing the full size

`ReachOdds` takes each modelled group's blocks, floor by floor. Each copy is absent by chance, as often as its floor's are at that hour, and a PC that can be woken counts as present.
The chance that too few blocks are left is then exact, and is multiplied by the real groups that the modelled one stands for. A job needs each group only once, so the night's best hour counts. `sim` prints the sum as nights on time.

- It takes the modelled groups' protection as given. It can't see one real group in 100,000 that is still without parity, so it flatters the first night after a huge put.
- PCs on a floor are taken to be absent independently.
- At first it gave exactly 0 for a night that was missed: a modelled floor had a dozen holders, all present. It now adds half an absent PC to each. The rows marked * are from before that.

## What the misses were

Over 21 nights the old code also missed the eighth, long after all parity was built. A census showed why: a third of the chunks were in only two sites, and 54 groups of 70 had over 45% of their parity in one.
What was placed while a site was dark, or looked full, stayed so. And the store was making it worse: the third building's people work until 19:00, so its PCs "miss the job" and were drained.

| `--dark site` | Nights | On time | By the odds, at 550,000 chunks | Median, minutes |
|---|---|---|---|---|
| Before, with four copies | 21 | 18 | 15.4* | 100 |
| Before, with three | 8 | 7 | 4.0* | 67 |
| Three, and sites evened out | 8 | 7 | 7.0* | 54 |
| All of this entry and of [less disk](less-disk.md) | 21 | 20 | 19.997 | 49 |

So three copies in the right places beat four in the wrong ones. Evening out means:

- A put's chunk that is in two sites gets a copy in a third, and then gives one up. A PC that misses jobs will do for that, and a crowded disk won't.
- A site keeps at most a third of a group's parity, and one object more. Parity moves as a copy, for one reading in place of 32.
- Copies leave a PC that misses jobs only if its own site has a better one.

In the last row, nights 2 to 21 expect 0.003 stranded groups in all, or 0.06 at 11 million chunks. Nine tenths of that is the second night, when evening out has had one morning.

That is about reach; the coarse job is a formula. One night with `--full-size --dark site`, at the same twentieth, was stopped after 40 minutes of playing, with 89% mapped at 3,200 s. Half had been mapped by 990 s.
[Its keys had gone to a building with no room](whole-company.md).

## The first night

It is still missed. The model puts the history at noon, in an instant, on the quarter of the PCs that are free. Three copies take 79% of their disks and parity needs 26%, so most groups have none when the site goes at 16:00.
With `--disk 250GB` that night is on time, in 41 minutes. Building a little parity for every group first might save the modelled night, but by the same odds not a real one, so it wasn't built.

Waking holders for parity does help a first night with no site dark: its odds went from 12 stranded groups to none, within the first limit above.

## Without waking

With nothing dark, 8 nights of 21 were on time, before and after. From the tenth, the outputs and the copies that were moved to the PCs that stay on leave those too little room for the job; runs of eight nights had hidden that.
By the odds those eight got worse, from 7.96* to 4.5. We didn't trace it: the half PC is one cause, and parity that now prefers those who stay by day is likely another.

With a floor dark, 7 were on time, and with a site dark none. Of two copies that are each off half the time, ten chunks in a group are missing, and nine parity objects are left. No layout under six copies mends that.

## A job's code

It has no parity, and no task starts without it. Two ways to strand it were found by reading. Behind a narrow link its first three copies stayed in the client's site; now they cross at once.
And stored code was used again if any two holders were present, though both might be in one site; now it is put afresh.

## What went wrong

- Evening out parity crossed a narrow link, to a branch with too few PCs for its share: 27 crossings for 24 chunks. Narrow and small sites are now left out.
- It took a fifth of the sites' links all through a night at full size, whose loader strews parity at random. It now waits until no job reads the data.

## On real peers

Nine desktops on loopback, enrolled with `peer join`, five in one place and four in the other. `status` named the vital place, and no longer did 4 s after a witness joined.
The leader's place was then frozen or killed, twice each. Seconds, on ten cores; each includes the start of a command, about 0.6 s.

| | Two floors | Two sites, one stated at 200 Mb/s |
|---|---|---|
| Next commit: frozen | 1.3, 1.8 | 1.3, 1.8 |
| Killed | 0.7, 0.8 | 0.6, 0.8 |
| No place is vital again, after its return | 1.7 to 5.3 | 1.7 to 4.6 |
| From a put of 100 MB until `in_one_site` is 0; the manual allows 13 | | 4.9 |

Each time the file was read back whole, and a put and a job ran, with the place still away. The link was not capped.
