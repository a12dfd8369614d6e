# The company's night, with its leader charged

All figures are simulated: single nights of `sim --full-size` with seed 1.

## The problem

The night of 4,000 PCs and 60 TB took 390 s, where the roofline is 246. The company's had never been played to its end with the leader charged.
Played now, its leader was full from the submit on, and had 25% mapped after 420 s with the disks a third busy. A twentieth of it, whose leader has time, had 38% by then, and took 1,321 s.

Two throwaway patches found everything below. One sampled the leader's stack every two million counted steps. The other added up each kind of transfer by the disks, uplinks, floors' links and sites' links that it used.
**The second found more,** though we had set out to make the leader cheaper.

## The office

| Each row has those above it | Maps: 90% of the PCs; the last | Commit | Leader busy |
|---|---|---|---|
| Before | 293; 312 s | 390 s | 83% |
| Cheaper splits; two long reduces for each slot | 287; 311 s | 384 s | 77% |
| A large run's second copy keeps to its switch; the leader's changes below | 254; 275 s | **351 s** | 70% |

**Storing 8.4 TB of runs took 14.2 TB of the uplinks,** which were 95% full. A large run should leave its writer's switch once. But a write is as slow as that uplink, the writer blamed the two holders, and a depot that it had not tried passed for idle.
So it left its neighbours, and crossed twice. An untried depot is now taken to be as slow as the quickest known, and a second crossing counts twenty times, not four. A quarter of the office then crossed 1.2 times, and the disks are the limit again, at 88 to 95%.

Limiting the reduces emptied their queue, from 7,900 to 30, but gained only a few seconds: the cores were full either way.

**The target of 330 s is missed.** A quarter of the office takes 319 s. What is left of the whole one:

- **20 s for the last maps.** They have 5 GB each, and compute for up to 90 s on PCs whose disks are crowded with others' runs. Maps shrink only in the last 2% of the input.
- **70 s for the reduces,** where the roofline counts 40. Their 33,000 maps make 350 million pieces, which cost 7 s, and each reduce takes 10.
- **6 s for the commit,** whose largest actions take the leader 0.4 to 1.0 s each.

An early exodus costs a quarter of the office 1.05 times its calm night: 259 s against 246. The whole office's was not played.

**Waking makes the office slower:** 407 s with `--wake`, where the target is 280. It has 3,074 PCs and not 2,239, but the store then keeps fewer copies. So 6.2 TB are read for rebuilds and not 1.3, and the uplinks and the trunk are full to the end. Its roofline is 264 s.

## A twentieth of the company

Its disks are full for the first nine minutes. From then on it waits for what must cross between buildings, yet those links were only 60 to 80% busy.

| Try | Result |
|---|---|
| Before | 1,321 s |
| Keep more in hand for the links, by the time that stores take | 1,370 s |
| That, and no rebuilding by choice | 1,393 s |
| That first try, with the next row | 1,322 s |
| **A PC with no input helps one of its own floor's; a building with no band sends to whichever link has room** | 1,260 s |
| **That, and the links' overbooking grows while they have room** | **1,253 s** |

- **The wrong guess** was that fuller links would end sooner. They did run at 86% for seven minutes, but carried 12% more: output for the second building, from chunks that its PCs brought a little later. The commit "Keep the links full behind busy disks" has that code.
- **The floors' links were the hidden limit.** Laptops mapped 40% of the input, and drew it from all over their building. That was 1.04 TB between floors, beside 1.3 of gathering. It is now 0.32.
- The pacer shared a link between all who were about to send, though most were still computing. That held the third building's twenty full desktops to a third of their link. Its mending gained next to nothing here, within what one night can tell.

## The whole company's leader

| Share of its thread | What | Change |
|---|---|---|
| Most, at first | Nine in ten looks through a PC's 8,000 splits found no map | A look's splits are kept by kind. That tells when another would be in vain, and serves the next maps |
| 11% | Each question about a split searched for its file, and checked that | The file is remembered for hints. What a task is given is still checked |
| 18% | Repair of stored files, mostly choosing targets that were busy | It takes turns beside a large job, unless a copy is the last |
| 18% | Renewing large runs ranked 100 PCs of all floors for each | Those beside a source are tried first |
| 21% | Heartbeats and their answers | Every 2 s, if over 3,000 PCs are present and every job has a while to go. It is still 17% |
| 9% | Reviews of attempts and of depots | Rarer then too |
| None | The survey took a quarter of an hour to go round, so 1,200 PCs that came in mid-job had no work of their own | A newcomer's splits are listed at once, for 4% |

| Mapped after | 210 s | 420 s |
|---|---|---|
| Before | 9% | 25% |
| The first two rows, in part | 11% | 29% |
| All but the renewals and the newcomers, and with the twentieth's changes | 13% | 35% |
| All | 13% | 37% |
| A twentieth | 15% | 38% |

The rows were not timed one by one: a night takes an hour of a busy machine.

## The whole company's night

With all of the above it took **28.0 minutes,** where the roofline is 10.4 and the target 20. No finished map ran again. The leader had 1.0 GB and was 94% busy, and its longest action took 5.5 s.

| Until | What it waited for | Change, made afterwards |
|---|---|---|
| 75 s | Watching the second building fill, and the first survey | |
| 960 s | Disks, the floors' links and the leader, all nearly full. The second building's band was then as good as mapped | |
| 1,220 s | The first building's last 7%. It had about 64% of the keys, and its link stood at 60% while rebuilds filled its floors' links | A site of many floors rebuilds by choice only if that can add a third to its link. A filling site's share goes by what it will lack at the end, and by its desktops alone: 60% |
| 1,642 s | **The leader, for most of the reduces.** It ranked 120 PCs of all floors for each copy of 590,000 chunks of output, which was 58% of its thread | The writer's floor's twelve are tried first |
| 1,680 s | The commit: tags, two audits of the ledger, and building 10,000 manifests twice. Applying its record is the 5.5 s | Not changed |

With those changes, but for the shares by desktops, it took **24.7 minutes:** the maps ended at 1,191 s, the reduces at 1,444, and the commit came at 1,481. The leader was 92% busy. A night with those shares too was level with it at 870 s, and was stopped.

**What stands in the way is still the leader,** and half of the slots have no task during the reduces. It then spends 40% on messages, a third of which are questions about where to store a chunk, and 24% on searching all homes for a range to spare.
Next: a writer's output should go to a list of PCs, as its runs do; spare ranges should be kept in a queue; and the commit should work in slices.

**A twentieth hides most of this.** Its sites have four floors, so that a rebuild crosses a fifth as many links, and its leader is never full. With these changes it took 1,205 s, and 1,237 with the shares by desktops too.


## Why chunks are still not dealt in groups

[Groups](dealing-in-groups.md) would save the work of finding and checking splits: 27% of the thread. But each chunk must still be described to its task, sent, claimed and entered in the ledger, which is 30%, and 40% doesn't follow splits at all.
So they would take a full leader to about three quarters, not to a sixteenth, at the price of a new layout of parity. **To get below 0.6 of a core, the PC must describe its own chunks,** from their tags, and the leader name only ranges of them.

## Three copies on one switch

On a floor with 48 PCs on one switch and 2 on another, a large job still puts them there. We left it. The two would have to take a copy of every run, or the trunk would.
And if the large switch fails, its band's homes go with it, and two ports can't serve the band sooner than its maps run again.
