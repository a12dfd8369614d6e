# A commit that churn can't hold off

A file outlives the catalogue only through its [tags](tags.md), so no client may hear of it before three PCs have each one.

## The problem

In 0.3.0 a job committed once every part had three present holders at one instant. It then had its name, and showed as running until those holders had synced its tags.

- Nearly every PC holds a part, so each departure set the whole job back by one repair. On 1,000 peers a job of 39 s committed after 407 s, when its storm was over.
- The wait for tags took another 7 to 17 s in storms on 100 peers, since a sleeper counted as a holder until it was evicted. The report's `seconds` left that out.
- Between the two moments a job could be read but not cancelled, and [could fail after it had replaced the old output](bugs/failed_job_leaves_old_output_in_trash.md).

## The design

1. One record gives the commit a number and a date. It changes nothing else.
2. The leader seals the tags that the files would have, marked `prepared`, and sends each to its object's holders. **Any other PC stands in** for a holder that is away, suspected, failing or 250 ms late.
3. Once three PCs have synced each tag, and each part has a holder that answers, one record publishes.
4. The tags are sealed again without the mark. Answers wait for one PC to have each, for half a second at most. [A put's own answer waits until then](bugs/put_lost_after_prepared_tags.md).

Each part had its three copies when it won, and the log knows it. So steps 1 and 2 need no particular PC and no repair. A new leader begins them again, which costs one round trip: there is no progress worth logging.
A stand-in keeps its tag until three holders have been seen to have it (`LooseTags`). [One of the three must be a holder](bugs/stand_ins_alone_guard_no_copy.md).

| Option | Verdict |
|---|---|
| Clear each part once, when it has had three present holders (tried as a switch on 0.3.0) | Storms took 1.3 to 1.6 times calm, together with early renewal. Every part that has lost a holder still waits for a copy, which for a night's output is terabytes. A new leader forgets what was cleared |
| Tag each part as it wins (not built) | A tag holds the part's offset and the next file, which aren't known until all have won. Winners can be put out later, so a last list would still have to reach three PCs. That last round is all that the chosen design has |
| The whole manifest on three PCs, and no tag beside the parts (not built) | Seats that are put back to a backup delete an untagged object as garbage |
| Stand-ins (chosen) | They were [once rejected](bugs/holder_absent_at_commit_has_no_tag.md) because the promise is about holders. But a holder that left early had no tag then either. It takes the loss of three PCs and of every catalogue to lose the file, in both designs |
| Log the prepared files, reserve the name, and have any leader publish (not built) | A rival put would be refused for a name that no reader can see. A put whose client had gone could appear hours later |
| Publish a put first, and hold only its answer (as in 0.3.0) | One round less. But a put that gets no tags then ends as unknown with its name there, and not as refused |

## What a recovery makes of prepared tags

Tagging before the commit was rejected for 0.3.0, since a recovery would bring back a job that was cancelled in between. That can't be avoided: the disks just before the last record are those just after it.
So a prepared commit comes back if it is whole, is named as uncertain, and goes behind any commit of its path that is known to have been made.
The job's audit runs before the tags, so what comes back is a right answer. Every tag has its preparation's id, so parts of two preparations never fit together.

**A wrong guess:** that nobody need wait for step 4. `RecoveredFoldersTest` cuts the power as a put is acknowledged, and that put then came back behind the folder that it had replaced. Hence the half second.

## What it gains by itself

These are single runs of this change alone: the two-minute wait for silent holders was still there, and copies were not renewed early.
The first three rows are the client's time over its calm time of 16 s, on 100 peers of one machine. Every answer was right.

| | 0.3.0, on another day | With this |
|---|---|---|
| 30% crash | Over 8, three times of three | 1.06, 1.09 |
| 30% sleep | 6.39, 7.44, 1.29 | 1.28, 1.49 |
| A storm | 3 to over 7 | 2.88 |
| The client's time less the report's `seconds`, which includes starting the command | Up to 17 s | 0.6 to 1.7 s |
| A modelled night of 1,000 PCs and 15 TB, with an early exodus; 250 s when calm | 784 s, just before the change | 767 s |

The first two rows flatter it: those runs happened not to meet the two-minute wait, which caused the worst of 0.3.0's.
**The night gained nothing.** Its parts lost all their holders faster than they were made again, so it didn't reach its commit until the exodus was over. One holder of each part must still answer at one instant, and that takes early renewal.

## What it costs, and can't do

- A commit takes two records and two rounds of tags, where it took two and one. A small put's time was not measured.
- An output may commit with one holder of a part present, where it had three. Repair copies it meanwhile, as it would have a moment after the commit.
- If step 4 reaches nobody, as when the leader falls just then, the next sweep does it. Until then a recovery names the commit as uncertain. A put is not acknowledged meanwhile.
- If a recovery finds an uncertain commit in one run, and the acknowledged one only in a later run, the first has `/recovered` and the second `/recovered-2`.

## Before that

At first each kind of answer had its own wait, and three got past it: [a job's after 3 s](bugs/output_acknowledged_without_tags.md), [a moved put's](bugs/moved_put_acknowledged_without_tags.md), and [an unchanged put's](bugs/replace_repeat_acks_without_tags.md).
0.3.0 kept a replicated list of commits that lacked tags, and screened every answer against it. Now a name implies its tags, so only the unchanged put needs a rule of its own.

## How it is checked

`ConfirmationsTest` has the stories. In the simulator's recovery seeds, every put and output must have had its tags on three PCs when it is acknowledged, and must come back while any PC has a copy and any has the tag.
