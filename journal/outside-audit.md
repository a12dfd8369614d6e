# An audit from the outside

A model that had written none of deskfarm listed what the README and the manual promise, without reading
the source, and checked that list through the command line. Its driver and oracles are in
`tools/outside-audit`, and share no code with the product or with `deskfarm audit`.

No run lost data or gave a wrong answer. One fault was found: the coordinator could stop although a majority of its seats
ran. It is [fixed](#a-dead-standby-was-promoted). A second model later [repeated the audit](#the-second-audit) in the same way,
with the promises that had been added since, and on over 100 peers. It found no violation, up to 7e769f2. Nor did
[a shorter third audit](#the-third-audit-with-owners) of e2e8c26, which timed owners' returns. [A fourth](#the-fourth-audit-of-bands-and-keepers)
read the source of the rebuilt shuffle. It found no wrong answer, but a job that hung and four other faults.
[A fifth](#the-fifth-audit-of-kept-state-retries-and-the-gateway) found three faults in what 0.1.0 lacked, and no loss or wrong answer from a job.
Nor did [a sixth](#the-sixth-audit-of-queries-syncs-snapshots-rights-quotas-and-backup), of what 0.4.0 adds.

## How it checks

Each peer has a network namespace and an ext4 file system on a loop device.

- A **cut** loses packets in silence, both ways or one way. Clients still reach both sides.
- A **power cut** shuts the file system down without writing its journal or dirty pages, then kills the peer. That drops
  unsynced renames too. As a control, files that the driver wrote without a sync were lost every time.
  It is one machine and one kernel, and no real power is cut.
- **Spells** play one kind of fault on the leader, a majority of the seats, a floor or any peers: crash, notice, sleep, cuts,
  power, a blackout, and empty or old disks with or without a blackout. **Churn** has up to half the peers out at once,
  each on its own schedule. **Pairs** has two. In an **exodus**, 30% go at once, for 10 to 35 s.
- Meanwhile clients put, read, move, remove and restore folders, race for names, run the risk job, and replace one output
  again and again from a job whose maps are random. Each name has one writer or one race, so no search for an order is
  needed; `deskfarm audit` does that search.

`deskfarm audit` excuses a map that ran again whenever three peers were out. This driver watches the peers' disks for map
outputs, and excuses one only for each time that three of an output's own first holders were out together. It still takes the
number of reruns from the job's report, and a blackout excuses all that came before it. [`last-copies`](#promise-4-in-an-exodus) is exact.

## What is promised

The names in the second column are the driver's parts. "Once" is a script that was not kept.

| Promise | Checked by | Result |
|---|---|---|
| **1.** An acknowledged put reads back identical, through any fault that leaves a copy | `spells`, `churn`, `syncs` | Kept |
| Without three copies a put is refused, and leaves no name | `few`, `spells` | Kept |
| After exit status 3 a change is whole or absent; an answered one lasts | `spells`, `churn` | Kept |
| Any text comes back byte for byte, though CSV is stored by column | `texts` | Kept |
| Tiny files that share an object outlive `rm`, `--purge` and `mv` of their neighbours | `tiny`, `parity` | Kept |
| `put --resume` sends only what is missing, and starts afresh if a file changed | `resume`; once after a blackout and an empty disk | Kept |
| Parity stands in when all of a chunk's holders are away or wiped, for `get` and for jobs | `parity` | Kept |
| Parity is added and widened as the cluster grows | Once: 5, 8 and 13 peers, with the leader killed at each step | Kept |
| Lost and damaged copies are made again, and damage is never served | `spells`, `parity`, `damage` | Kept |
| A read that can't be served exits 1 and names the file and the absent PCs; `fsck` reports it | `stall` | Kept |
| A put of one chunk gets five copies | `stall` | Kept |
| Once protected, every chunk has a copy on each floor, also the output of a job that kept to one; either floor can then serve reads and jobs | `floor` | Kept |
| From 64 peers on, three copies and wide parity outlast a chunk's holders, and an exodus | `parity`, `exodus` on 104 peers | Kept |
| `get` is whole or absent, and synced | Every `get`; `syncs` | Kept |
| The trash gives back what was removed; a purge frees the room | `tiny`, `spells` | Kept |
| **2.** Output has each record once, with random maps too, and when reducers had finished before a map ran again | `spells`, `churn`, `reruns` | Kept |
| A job reads each CSV row once, as written, with its line number; a malformed one fails the job by file and line | `texts`, against Python's `csv`, and against the same files in gzip | Kept |
| Input is frozen at submit, though it is then purged | `tiny` | Kept |
| Patterns match as described, and a file that is named twice is read once | `patterns` | Kept |
| A script that exits badly or leaves input unread fails its job | `failures` | Kept |
| **3.** Output appears whole; a replaced one is never missing, mixed or older than one already seen | `spells`, `churn` | Kept |
| A failed or cancelled job leaves the name as it was; a running one reserves it | `failures`, `tiny` | Kept |
| Names are linearizable, and of two puts to one name one wins | `deskfarm audit`; races in `spells` and `churn` | Kept |
| A token joins its job, and the nightly script is safe to repeat | `failures`; once, killed at ever later moments | Kept |
| **4.** A finished map runs again only if no copy is in reach | `spells`, `churn`, `pairs`, `reruns` | Kept |
| It has three copies on the disks, and one is enough, through a change of leader too, and with a large floor's depots | `last-copies` | Kept |
| It is not run again within its grace period, and the report counts each rerun | `last-copies` | Kept |
| **5.** A job outlasts every fault, and the risk job's answer is exact, on one floor or two | `spells`, `churn`, with and without `--trunk` | Kept |
| The same when 30% go at once, when map output is sent across floors, and with a large office's longer patience | `exodus`, `churn`, `spells` on 24 and 104 peers | Kept |
| A job that can't reach its input names the file and the PCs, shows no output, and carries on when one returns | `stall` | Kept |
| From 64 peers on, the leader runs no tasks | `last-copies` | Kept |
| Seats move; a dark office returns; old and empty disks rejoin and undo nothing | `spells`, `churn` | Kept |
| A destroyed majority gives no empty cluster; `admin recover` restores it, and refuses a working one | Once | Kept |
| An analyst reads everything, but can't change another's files or administer; a revoked one gets nothing | Once | Kept |
| A drained peer takes no data with it | Once | Kept |
| The coordinator works while a majority of the seats runs | `minority`, `parity` | **Broken**, then fixed |
| The package installs, founds, joins and upgrades as described, and jobs go on while owners come and go | Seven virtual machines | Kept |

**Not checked:** whatever takes days (an absent peer becoming lost, the trash and leases expiring, habits, certificates);
repair's order and budgets; the other rules of placement; which floor a job picks, and a link that is really slow; priorities and memory caps; encryption, confinement and the rest of the threat model;
clones and changed addresses; encodings other than UTF-8, and date and number options; Hadoop's settings; the dashboard; Windows;
the rules that start above 108 peers; puts over 80 MB; and every figure of speed.

## A dead standby was promoted

At a852f86, `parity` killed a chunk's four holders. Three were seats, of seven, and one was a standby. The four other seats ran
and never had a leader again, while `status` said that it waited for four. The four disks were then wiped, so only
`admin recover` was left. The logs showed an uncommitted entry that made the dead standby an eighth voter. [Seat moves](seat-moves.md#vacate-first-or-promote-first) has the fix.
`status` had counted the seven published seats. It now counts the voters in the newest log that answers.

`minority` was then written to aim at it: it kills as many seats as may go, and a standby.

| Commit | Peers | Seats | Kills that left no leader |
|---|---|---|---|
| a852f86 | 12 | 7 | 3 of 12 |
| 1a6a732 | 12, 12, 9 and 7 | 7, 7, 7 and 5 | 0 of 48 |
| 1a6a732 | 4 | 3 | **6 of 12** |
| fb298f1 | 4 | 3 | 0 of 12 |

On fb298f1, at a load of 10 to 31, `churn` on 4 peers (601 calls, 48 faults) and `deskfarm audit` on 4 and 9 peers (10,382 calls,
154 faults) also found no violation. `minority` never kills the leader.

In `minority` the cluster always came back when the killed peers did. `deskfarm audit` had passed at a852f86, and so had `parity` at two
earlier commits.

## Runs on one machine

The machine had 32 cores, at a load of 50 to 230. A call of the driver is one command. One of its faults may hit many peers, whereas
`deskfarm audit` counts each peer.

| Commit | What ran | Peers | Calls | Faults | Violations |
|---|---|---|---|---|---|
| 6a67b6d | `texts`, `tiny`, `patterns`, `failures`, `few`, `resume`, `spells` | 3, 5, 9 | 446 | 10 | 0 |
| 82931ea | `texts`, `tiny`, `parity`, `syncs`, `reruns`, `damage`, `spells`, `churn`, `pairs` | 3, 9, 12 | 1,407 | 209 | 0 |
| 82931ea | `deskfarm audit`, 150 s each | 3, 5, 9, 12 | 13,297 | 362 | 0 |
| 98ce56a | `texts`, `tiny`, `resume`, `parity`, `spells`, `churn` | 3, 4, 5, 12 | 1,314 | 98 | 0 |
| a852f86 | Every part. Three runs were stopped before their last checks: the one that stalled, and two to make way for the fix | 3, 5, 8, 9, 12 | 2,955 | 315 | **4 stalls** |
| a852f86 | `deskfarm audit`, 150 s each | 3, 5, 9, 12 | 18,323 | 418 | 0 |
| 1a6a732 | `minority`, `parity`, `reruns`, `syncs`, `spells`, `churn`, `pairs` | 5, 7, 9, 12 | 2,080 | 190 | 0 |
| 1a6a732 | `minority` | 4 | 76 | 12 | **6 stalls** |
| 1a6a732 | `deskfarm audit`, 100 s each | 3, 5, 9, 12 | 13,172 | 279 | 0 |

The scripts that were not kept ran at 82931ea and a852f86. After growth, a chunk's holders could be killed without losing the quorum only
in the first of these, on 13 peers. Each run of `texts` compared 420,000 rows, and those that counted had 372 to 468 frames stored by column.

## Runs on seven machines

Seven two-core virtual machines on two floors were installed from the package, by [the manual](../docs/running-an-office.md). They had
no systemd, so `peer run` was started directly under its own account, with no disk reserve. Owners were played by `owner_command`.
The first machine also ran the clients, and kept its power during the audits. The cluster was founded at a7e1628, and stopped
and upgraded to a852f86 with its data. 1a6a732 did not run there.

| | a7e1628 | a852f86 |
|---|---|---|
| The risk job on 500 MB, with nobody leaving | 1.9 s, then 1.1 s | |
| The same again and again, while owners return | 17 jobs, 30 returns | 11 jobs, 22 returns |
| Their times; the slowest had a change of leader | 1.0 to 8.0 s | 1.0 to 9.9 s |
| Answers that differ from a plain computation | 0 | 0 |
| Power cuts on one, three or six machines, which drop unsynced writes | 8 | 9 |
| Partitions: by floor, three-way and one-way | 9 | 6 |
| Calls meanwhile: the driver's clients, and `deskfarm audit` | 165 and 6,379 | 132 and 3,675 |
| Violations | 0 | 0 |
| Finished maps that ran again; not judged, since the disks weren't watched | 20 | 41 |

At a7e1628 all seven also lost power straight after a put and a submit, and one was then replaced by an empty machine. The job committed
the right answer, the put read back identical, and `fsck` was clean after the old name was revoked.

## The auditor's own mistakes

Its first run reported two violations, and both were the oracle's, so the table leaves them out. It had forgotten that a script's line gains a tab, as the
manual says; and it expected empty disks after a purge, while an earlier part's files were still stored.

## The second audit

### Checking the checker

`lies` runs the storm's clients on a calm cluster, and doctors what they get back in one way at a time. All 13 lies were
caught, each by the check that is meant for it, and the undoctored run was clean.

| Promise | Lies |
|---|---|
| 1 | A flipped bit; an acknowledged put that is gone; a refused put that was made; an unanswered put that was made in part |
| 2 | A doubled record; a lost record |
| 3 | An output without one of its files; two jobs' parts in one output; an old output; two winners of one name |
| 4 | A rerun with nobody out |
| 5 | A failed job; a wrong sum |

Reading the driver showed four gaps, which are closed. A storm in which no job committed would have passed. The jobs' last
outputs were not read after the faults. An unanswered `ls` at the end counted as "absent". And an error in one of the last
absences of `churn` was dropped.

### Promise 4 in an exodus

A review had seen a job on 104 peers run 2 finished maps again, at about the time that 25 peers went. Its disks were not
watched and its logs are gone, so that job can't be traced. With 25 of 104 out, about 1.3% of outputs lose all three holders, so
chance would explain it. A comparison of counts could hide a needless rerun among those, so `last-copies` was written.

It holds a job at a gate, reads from the disks who holds each finished map's output, and picks 30% of the peers so that as many
outputs as possible keep just one copy. They crash, give notice, sleep or are unplugged, and stay away until the job has committed.
Each mapper notes its own start, so the report is checked too. At 7e769f2, on 104 peers:

| Who went | Finished maps | Left with one copy | With none | Ran again |
|---|---|---|---|---|
| 31, after the maps | 209 | 104 | 0 | 0 |
| 31, in mid-map | 104 | 62 | 0 | 0 |
| 31 with the leader, after the maps | 209 | 93 | 0 | 0 |
| 31 with the leader, in mid-map | 104 | 56 | 0 | 0 |
| 31 for 9 s, after maps that took 20 s | 209 | 98 | 2 | 0 |
| 31, after the maps | 209 | 120 | 2 | 2 |
| 31 with the leader, in mid-map | 104 | 65 | 2 | 2 |

So the promise holds as [the manual](../docs/promises.md) words it. It does not say that an exodus reruns nothing.
In one of the random exoduses on 104 peers, 3 outputs lost all their holders, and 3 maps ran again.

### Its runs on one machine

The machine had 32 cores, at a load of 30 to 230. The runs at db6853f shared eight of them.

| Commit | What ran | Peers | Seed | Calls | Faults | Violations |
|---|---|---|---|---|---|---|
| db6853f | `few`, `syncs` | 3 | 8106 | 27 | 6 | 0 |
| db6853f | `minority`, `churn` | 4 | 8107 | 301 | 35 | 0 |
| db6853f | `tiny`, `patterns`, `failures`, `resume`, `syncs`, `damage`, `texts`, `spells` | 5 | 8102 | 353 | 41 | 0 |
| db6853f | `parity`, `reruns`, `spells`, `churn`, `pairs`, with a slow trunk | 12 | 8101 | 774 | 79 | 0 |
| db6853f | `stall` | 12 | 8105 | 17 | 1 | 0 |
| db6853f | `last-copies`, `floor`, `exodus`, with a slow trunk | 24 | 8103 | 327 | 29 | 0 |
| 215e463 | `last-copies`, `exodus`, `parity`, `floor`, `spells` | 104 | 8108 | 1,073 | 146 | 0 |
| 215e463 | `last-copies`, `floor`, `exodus`, with a slow trunk | 12 | 8109 | 468 | 20 | 0 |
| 215e463 | `stall`, `churn`, with a slow trunk | 104 | 8110 | 292 | 163 | 0 |
| 7e769f2 | `few`, `syncs` | 3 | 8204 | 26 | 6 | 0 |
| 7e769f2 | `minority`, `churn` | 4 | 8205 | 578 | 63 | 0 |
| 7e769f2 | `tiny`, `patterns`, `failures`, `resume`, `syncs`, `damage`, `texts`, `spells` | 5 | 8203 | 606 | 64 | 0 |
| 7e769f2 | `last-copies`, `floor`, `stall`, `parity`, `reruns`, `exodus`, `spells`, with a slow trunk | 12 | 8202 | 1,019 | 46 | 0 |
| 7e769f2 | `last-copies`, `exodus`, `parity`, `floor`, `stall`, `spells`, `churn` | 104 | 8201 | 1,150 | 290 | 0 |

A slow trunk is 40 Mb/s, stated to the peers and not enforced. The first audit's scripts that were not kept (recovery,
rights, draining, growth) were not repeated, and no peer had an owner.

### Its runs on ten machines

Nine two-core virtual machines on two floors ran peers from the package of 7e769f2. A tenth ran `tools/outside-audit/clients`, and
kept its power. A power cut drops unsynced writes: a control file was lost on all nine. Each machine noted the map outputs on its
disks, and promise 4 was judged from those notes afterwards, by the rule that the storms use.

| | 9 peers, with a slow trunk | 108 peers, 12 to a machine |
|---|---|---|
| Seed | 8211 | 8212 |
| Power cuts | One machine; the leader's; all nine, twice | One machine; the leader's; all nine |
| Partitions | By floor, three-way and one-way | By floor |
| Pauses of 12 s | One machine; a floor | The leader's machine |
| Destroyed, and replaced by an empty machine | The leader's | One, with its 12 peers |
| Calls | 922 | 432 |
| Jobs, all committed | 92 | 18 |
| Finished maps that ran again | 0 | 26, in the two jobs whose floors were parted. That stranded 66 outputs |
| From the restart after a blackout until all were present | 5 and 6 s | 47 s |
| Violations | 0 | 0 |

The larger office was slow to return from its blackout, with twelve JVMs starting on each pair of cores. It had a leader after
25 s, and changed it 13 s later with no fault being played. The cause was not traced.

The judge was first told that the wrong floor had been cut off, the leader's, and counted 214 stranded outputs for those two
jobs. The figure above is the stricter one, for the floor that had no leader.

## The third audit, with owners

e2e8c26 changed how soon the caretaker ends a peer whose owner returns. A third model, which had not read the source either, audited
that code (at e16298f). The runs shared one 32-core machine, at a load of about 30 to 100.

| What ran | Peers | Seed | Calls | Faults | Violations |
|---|---|---|---|---|---|
| `spells` | 5 | 8301 | 870 | 17 | 0 |
| `last-copies`, `churn` | 12 | 8302 | 703 | 123 | 0 |
| `clients`, with 45 jobs, while owners return | 6 | 8303 | 517 | 35 returns | 0 |
| `clients`, with 34 jobs, while the leader's owner returns | 6 | 8304 | 354 | 11 returns | 0 |

In the last two, three peers of a local cluster were run by `peer run`, with `owner_idle_seconds = 0` and an `owner_command` that
tested for a file. The last was added because only two returns of the third had met the leader. A leader without an owner was restarted to
move the lead, 12 times in all. Every job committed, and `fsck` was clean afterwards. Promise 4 was not judged in these two.

A script that was not kept timed each return, from making the file until `/proc` showed none of the peer's processes: those descended
from the caretaker, orphans included, and any that worked in the peer's folder. In 44 of the 46 returns the peer had other processes.
A command that hangs was timed from when it was told to hang.

| Return | Times | On the leader's PC | Median | Slowest |
|---|---|---|---|---|
| Ordinary | 26 | 5 | 1.1 s | 1.47 s |
| The peer is frozen by SIGSTOP | 7 | 3 | 1.3 s | 1.35 s |
| The command hangs | 7 | 3 | 1.5 s | 1.69 s |
| Both | 6 | 2 | 1.4 s | 1.58 s |

All were within [the manual's](../docs/owners.md) 2 s, and no peer started again in the 1 to 2.5 s that its owner then stayed. `serve_while_busy`, logind and batteries were not tried.

Two earlier starts were abandoned for a mistake in the set-up: `peer run` refuses the folder of a local cluster's peer 0 until its
`founder` line says `false`.

## The fourth audit, of bands and keepers

A fourth model, which had written none of the product, read what was new since 0.1.0 and aimed at its weak spots. It added two parts
to the driver.

- `bands`: three users run jobs that are declared pure behind a trunk of 16 Mb/s, stated and not enforced by the link. The maps are pure, summed by a
  combiner, random, random for one line in 100,000, or different on each floor. Meanwhile a floor is cut off, sleeps, crashes, loses its power or fills its
  disks, a PC is put in quarantine, and the leader crashes. Mappers note what they read, so a run in which nothing was mapped twice fails.
- `recovery`: five clients put, remove and run jobs until a blackout destroys every seat's and standby's log. All that was acknowledged must be there after `admin recover`.

### What it found

| Fault | How it was known | Outcome |
|---|---|---|
| A job hung for good. Reduces that waited for a lost run filled each PC's limit of attempts, and a map that was then taken back found no room | Read, then shown by `RevokedMapsTest`: 8 of 10 runs | Fixed |
| A job of 20 s stood for two minutes after three holders were killed, and didn't say why. The reduces' time in all slots was taken as time worth waiting | `reruns` on 12 peers | The long wait now needs a holder that fell silent, and the job names the holders |
| A steady 70 ms between floors was taken for a queue. An 18 Gb/s link was paced to 547 Mb/s after 5 minutes, and 2 Mb/s after 15 | Read, then by driving `Trunk`. Its test had stopped at 30 s | Fixed |
| A reducer could leave up to 64 KiB unread, so a cut-short answer could commit, depending on how partitions were cut | Reading a loosened test | Only `head` may stop early |
| A chunk stayed at eight copies, and unprotected. A floor that was short of copies hid the surplus, and a ninth copy can't be made | Seed 2,000,016, with a trunk of 40 Mb/s | Fixed |

### Planted bugs

Each was planted alone in the deciding code of a88b0a6. "Seeds" are the 79 of seeds 1 to 300 that laid out two bands. Only 24 mapped a split for one
band, and one moved a band. Hence [the seeds from 2,000,000](../docs/simulator.md#one-seed), of which 40 were run. Stories were tried only on what the rest missed.

| Bug | Unit tests | Seeds | New seeds | Otherwise |
|---|---|---|---|---|
| The bands' hashes are not compared | Caught | Caught | Caught | |
| A band's records count twice | | Caught | Caught | |
| Only its counters do | | | Caught | **Had been missed** |
| An ousted map stays in the feed | | Caught | Caught | |
| A reader ignores that a run was revoked | Caught | Caught | Timed out | |
| Map-once leaves partial winners | | Caught | Caught | |
| A partial map wins after map-once | | Caught | Caught | |
| No dispute leads to map-once | | Caught | Caught | |
| A snapshot forgets the hashes | | Caught | Caught | |
| A revoked map's reduces stand | Caught | | | |
| A reduce wins before its band is tiled | Caught | | | |
| A band never moves | | | | `FloorsTest` |
| Runs stay on their writer's floor | | | | `FloorsTest` |
| A reduce wins on another band's digest | | | | **Had been missed**; now `WinnersTest` |
| A rerun's hashes are not compared | | | | **Had been missed**; now `WinnersTest` |
| A dispute keeps the first result | | | | **Had been missed**; now `RevokedMapsTest` |
| A job that is not declared pure is mapped for each band | | | | **Had been missed**; now the simulator's ledger |
| A floor never rebuilds what it lacks | | | | **Had been missed**; now `FloorsTest` |

The new seeds first had trunks of 40 and 100 Mb/s. Five of 60 then missed the 120 s that repair is allowed. Given 900 s, four converged and the fifth was the fault above.
They now have the 200 Mb/s of the other seeds, under the same limits.

### Its runs

The machine had 32 cores, at a load of 8 to 110.

| Commit | What ran | Peers | Seed | Calls | Faults | Violations |
|---|---|---|---|---|---|---|
| a88b0a6 | `tiny`, `patterns`, `failures`, `resume`, `texts`, `syncs`, `damage` | 5 | 9001 | 118 | 46 | 0 |
| a88b0a6 | `reruns`, `floor`, `stall`, `parity`, `last-copies`, with a slow trunk | 12 | 9002 | 201 | 17 | 0 |
| a88b0a6 | `bands`, with 82 jobs | 12 | 9003 | 210 | 14 | 0 |
| 0480c20 | `recovery`, four times | 14 | 9004 | 259 | 6 | 0 |
| 0480c20 | `spells`, `churn`, with a slow trunk | 9 | 9005 | 1,191 | 93 | 1, see below |
| 0480c20 | `spells` again, with the corrected driver | 9 | 9005 | 932 | 15 | 0 |
| 0480c20 | `deskfarm audit`, 100 s | 9 | 9008 | 4,257 | 101 | 0 |
| 9730342 | `bands`, with 173 jobs | 12 | 9101 | 390 | 14 | 0 |
| 9730342 | `spells`, with a slow trunk | 9 | 9102 | 779 | 17 | 0 |
| 9730342 | `recovery`, four times | 14 | 9103 | 333 | 6 | 0 |
| 9730342 | `reruns` | 14 | 9104 | 53 | 4 | 0 |
| 9730342 | `deskfarm audit`, 80 s | 7 | 9105 | 4,760 | 81 | 0 |
| 015f5ef | `bands`, with 107 jobs | 12 | 9201 | 259 | 14 | 0 |
| 015f5ef | `spells` | 9 | 9202 | 622 | 15 | 0 |
| 015f5ef | `deskfarm audit`, 80 s | 7 | 9203 | 2,574 | 56 | 0 |

Seeds 2,000,060 to 2,000,559 passed at 0480c20, where `lies` also caught all 13. An `exodus` that followed it was stopped as it began, to free the machine.
`reruns` first stopped with an error of its own after seed 9103's `recovery`, since it looked for runs with all of a job's ranges.

The one alarm was of promise 4: four of a floor's five peers left, and a job ran 23 maps again with none seen stranded. The driver told jobs' outputs
apart by their number of ranges, but a run now has only its band's. It had credited 56 stranded runs to the other job, of 30 maps, and the two jobs together ran 48 again.
It now groups runs by lease and attempt. That run's sightings were not kept, so it could not be judged again, and the seed was repeated.
The repeat had one rerun, and `spells` at 9730342 had 31 in one job. The corrected driver accounted for all of them.

A PC that kept disagreeing with the other floor used to end up trusted unchecked. It now loses its work in the job. Two weak spots were read, not
reproduced, and remain at 9730342:

- Pacing never falls below 60% of the most that the trunk has delivered under one leader, even if the link really becomes slower.
- A leader whose whole process stalls for 2 s is deposed. A test used to forbid that in a large office.

**Not checked:** real clusters of over 14 peers, or of three floors; a link that is really slow, and so the pacing itself; separate machines; whatever takes days; Windows.

## The fifth audit, of kept state, retries and the gateway

A fifth model, which had written none of the product, read what was new since e9a2ba6. The driver predated nearly all of it, so it gained
four parts. `tools/outside-audit/all FOLDER SEED` runs them, some older parts and `deskfarm audit` on seven clusters at once.

- `nights`: four users run incremental jobs (the risk job, a Java job with a combiner, a script) over days that are CSV, tiny files, gzip, zip,
  zstd or Parquet. Before and during jobs they replace, move, remove, purge and restore days and the state, swap in an older state, and change a shipped
  file. Jobs are cancelled, failed and retried, or chained on one state. The answer depends on each row's file name, the shipped file and a parameter of the
  reduce, so a stale run shows. A fifth user's slow, random maps fill the slots, and a sixth reads through the gateway. The leader is hit within
  0.6 s of a held reduce's release, for times on both sides of its timers. The other faults are quarantine, full disks, churn, cuts, blackouts, and empty or old disks.
- `limits`: a state at a path of 4,096 bytes and 64 names, 20,000 files, 10,000 reducers, odd names in the gateway, and a job that can only run by pre-empting.
- `full`: puts fill the disks under churn, beside an incremental job. Then the power is cut, and two disks are lost.
- `tables`: a job copies text by writing each run of digits as a number. Jobs, scripts, `get` and the gateway must all see the same lines.

| Promise | Checked by | Result |
|---|---|---|
| **1.** A put reads back after eviction and two lost disks; a refused one leaves no name; protection returns | `full` | Kept |
| **2, 5.** An incremental job gives a full run's lines, of its input at the start, whatever is changed or purged meanwhile | `nights`, `limits`, `full` | Kept |
| A retry gives the frozen input's answer or is refused; a follower reads what its job wrote | `nights` | Kept |
| A failed job's work is kept while there is room | `nights` | **Broken**; fixed |
| Pre-emption costs no record, and is no failure | `limits`, `nights` | Kept |
| Compressed files and Parquet give their rows once, beside CSV | `nights`, `limits` | Kept |
| Numbers that are stored unspelled come back as written, with the text's digest | `tables` | Kept |
| **3.** A failed or cancelled incremental job leaves the output as it was | `nights` | Kept |
| A bucket shows one version of an output, whole and never stale; ranges are exact | `nights`, `tables` | Kept |
| The same for folders that are moved into place | `limits` | **Broken**; fixed |
| **4**, and the older promises | `spells`, `deskfarm audit` and others | Kept |
| The report's figures agree with each other | `nights` | **Broken**; fixed |

### What it found

| Fault | How it was known | Outcome |
|---|---|---|
| `job retry` was refused on empty disks: "its work was given up to make room". Any refused write was taken for full disks, also one for which a new leader had too few peers | `nights`, in both of its first runs. The seeds accept any refusal of a retry | Only a refusal for room counts. `UnattendedTest` |
| A bucket mixed two folders of one put that were moved to one name in turn. It tells versions by date, and they shared one | Read, then `limits` | A folder is dated anew when it is moved. `NamespaceTest` |
| "168% of the input reused". A job's size was its files' packed size, and its maps' that of their stored text. Forecasts and plans use the same figure | Reading a history | The text counts. `JobsIT` |
| A script over 21 tiny files of 6 s each ran as one map of 128 s, with 13 slots idle. Maps are sized by bytes until one has finished | The driver's own job, which now gives `--maps` | Open at 034e091; no promise is broken |

For the folders, a gateway that compared files' dates would have protected only readers that list first. A separate version number would have left `ls`
as it was, for a new field in the snapshot and in listings. The date already served as the version, so it was made to.

Read, and not reproduced: `put --replace` of an unchanged compressed file checks that the file's chunks can be read, but not its stored text's, so it would not mend those.

The driver was wrong four times. It gave the risk job a parameter; restored a state while a job had reserved its name; mixed encodings in `texts`,
which a job rightly refuses; and forbade any failed attempt under faults. Two attempts had failed on one PC because an object's file had gone
from it, probably by a trim, and were run again.

### The changed fault tests

| Change | As strict as before? |
|---|---|
| `JobLedger`, out of `Ledger`, and 540efef | Yes. Every old rule is there. The new excuses apply only to chains, priorities and states |
| `Fences` lets a purity check map a finished split | Yes: such a task can't win |
| `Convergence` removes states, gives up failed jobs' work and finishes an upgrade before it looks for garbage | Nearly. The upgrade restarts PCs in a third of the seeds, which could hide garbage that only a restart clears |
| `Scene`'s user is an administrator; `Clerk` asks for the current input | Yes. Both keep the old behaviour past a new refusal |
| `SeatFaultsIT`, `SecurityIT` and `PackageIT` invite with `--seats` | Yes: that was the default |
| `SchedulingTest` in 14f51f1 | Only additions |
| `RecoveryTest`, `SeatsTest`, `WorkersTest`, `ParityTest`, `PlacementTest`, `StateChecks`, the banded seeds' trunks | Yes, or stricter |
| `RepairTest` allowed a rescue 30 s, for 10, in ad64e75 | No. It now waits for an hour that is logged every 10 s, and passes in 20, which is the limit again |
| `OfficeModelTest` in b30f62b | Its lower limit is a quarter looser. It gained an upper one and a test of scaling |
| `OfficeModelTest.theStoreCopiesOneFloorsOutputToTheOther`, in 18ecd4c | Removed, with the model's jobs on one floor. The driver's `floor` has that promise |
| `KeptRunsTest` gives the next night more memory, in dbb2009 | An easier workload, in a test of the same day |
| `ProgressRateTest` for a forecast across a failover, in dbb2009 | **No.** With tasks of 120 s, 2 seeds of 5 still forecast 28 and 38 s, 5 s after the failover, with 93 and 101 s left |
| `OfficeModelTest` no longer wants a quieter morning than `carbonite`'s, in 83744dc | **No**, but the old claim was wrong for its new office of 100 PCs: deskfarm moves 129 to 174 GB, and `carbonite` 65 to 143. The test now wants `carbonite` to keep a quarter more copies, and `hdfs` to move three times as much, where any excess did. So deskfarm's morning may reach about 250 to 300 GB, and its lead over `carbonite` in 100 nights of the full office has no test. Read, not run |

### Its runs

The machine had 32 cores, at a load of 35 to 135. A call is a command, or a request to the gateway.

| Commit | What ran | Peers | Seed | Calls | Faults | Violations |
|---|---|---|---|---|---|---|
| 034e091 | `nights`, with 68 jobs committed and 9 retried | 7 | 11 | 1,287 | 16 | 0 |
| 034e091 | `nights`, with a slow trunk: 63 and 8 | 12 | 11 | 1,220 | 20 | 0 |
| 034e091 | `limits` | 3 | 11 | 204 | 3 | 0 |
| 034e091 | `full`, `tables` | 8 | 11 | 423 | 14 | 0 |
| 034e091 | `texts`, `tiny`, `failures`, `resume`, `damage` | 5 | 11 | 82 | 40 | 4, all from the driver's mixed encodings |
| 034e091 | `texts` again, with the corrected driver | 3 | 11 | 30 | 0 | 0 |
| 034e091 | `spells` | 5 | 11 | 507 | 15 | 0 |
| 034e091 | `deskfarm audit`, 2 minutes | 7 | 11 | 3,587 | 89 | 0 |
| b64703e | All of those, by `all`, in 8 min 10 s with the build | 3 to 12 | 12 | 5,803 | 206 | 0 |
| 83744dc | The same, in 7 min 6 s with the build | 3 to 12 | 21 | 7,402 | 237 | 0 |

**Not checked:** separate machines; over 12 peers; permissions; mixed versions; `admin recover`; flipped bits in memory; a full `/dev/shm`, though
pieces were gathered there; Parquet from any writer but pyarrow; the largest record and put; that a purge removes kept runs from the disks, which only the seeds check; whatever takes hours.
The new parts' oracles were not tried on doctored answers.

## The sixth audit, of queries, syncs, snapshots, rights, quotas and backup

A sixth model, which had written none of the product, listed what the manual of 0.4.0 adds, and gave the driver the part `workday`. Nine clients
work at once, most of them on one table whose days are corrected, removed and purged all the while. Each value has one writer, so what a reader may see follows
from the times of the calls. `workday-churn` has half the peers out, and `workday-recovery` destroys every log in three blackouts.
`workday-lies` plants one fault at a time, and all 18 were caught by the check that is meant for them.

| Promise | Planted faults | Result |
|---|---|---|
| A synced day is whole and current, though syncs are killed or run in parts | A sync that stores nothing; a day in part | Kept |
| A query gives SQLite's rows in order, for its table as it was at the submit, printed or stored | A wrong figure; a doubled row; a wrong order; an old table | Kept |
| A snapshot has the folder of its time, outlasts purges, and ends only when removed | One that follows its folder; an earlier one; a lost one | Kept |
| A right holds from its answer until it is taken away, by name or by group | One not given; one not taken away | Kept |
| A stranger reads nothing, a reader changes nothing, and every read is on record | One of each | Kept |
| Racing puts never pass a quota, and the charge is what is stored | No limit; a wrong charge | Kept |
| A backup made under faults restores the files, snapshots, rights and quota of its moment | One that writes nothing; an older moment | Kept |

### Its runs

The machine had 32 cores, at a load of up to 50. All runs but the first were held to five or six.

| Commit | What ran | Peers | Seed | Calls | Faults | Violations |
|---|---|---|---|---|---|---|
| 71c722c9 | `workday` | 7 | 1 | 634 | 34 | 0 |
| 71c722c9 | `workday-churn` | 8 | 2 | 255 | 39 | 0 |
| 71c722c9 | `workday-recovery`, with the corrected driver | 14 | 2 | 300 | 12 | 0 |
| 5528fefd | `workday` | 7 | 3 | 489 | 19 | 0 |

The first `workday-recovery` raised two alarms for queries that the recovery had failed, as the manual says it does. Their cause had been erased by a purge, so it was inferred from the times
and the source. Its `--one-task 1` also asked for 4,096 tasks a query. On five cores `status` then took 21 s and once named no leader, which stopped the driver. It now gives 8 KB.

### The seeds

A seed costs 1.2 CPU seconds, so 10,000 take 40 minutes on five cores. At 71c722c9, 2 of the seeds from 301 to 6,000 failed. Both were errors of the checks, and pass with those corrected.

| Seed | Cause |
|---|---|
| 1937 | `unshare` covers the trash, but the model let a restore bring the right back |
| 2890 | A spare copy of parity was trimmed after its keeper had been read, and the keeper rotted 112 ms before the delete. The check took that for the end of the group |

**Not checked:** sync from S3; rights to write, `chown`, and the rights of outputs; quotas on jobs; a damaged backup; sites; a switch of release under faults; separate machines.
Each day is judged by itself, so a read that saw two days at different moments of one call would pass.

## A review of the audit's excuses

A run had raised two alarms, and a change would have excused both outright. A seventh model, which had written none of the product, replaced it with narrower rules.

| Refusal | Proposed | Now |
|---|---|---|
| "Every holder left during the put" | Always excused | Only if three PCs were away during the call. The manual didn't mention it, and now does. A failed read, which had always been excused, needs one PC away |
| A record is taken for a total | `--allow totals` on every job | The job runs without it first. The row must have no first value, or a figure that is the sum of those above |

A planted fault showed that the quota's race didn't look for the name of a put whose refusal was excused. It now does.
The first rule for totals accepted only a missing first value, and raised an alarm: 2^63 came twice in a column of small figures, so the second was the sum to 14 digits. The product refuses that row, as its manual allows.

| Changed test | As strict as before? Read, not mutated |
|---|---|
| `SalvageTest`, in 1adbfce1 | Yes. It wants the same refusals, and now asserts that the PC has the only copy |
| `OrdersTest` and `ReadingTest`, in e6480612 | Yes. Only the set-up's holders are fixed |
| `TagsTest`, in 39ba69a1 | Yes for the quadratic walk, which runs on the measured thread. The collector's time no longer counts |

### Its runs

The runs shared 16 cores with other work, at a load of 90 to 350. At 699a7bfa, before a rebase, `all` was stopped unfinished after 16 minutes, with 3,132 calls and 92 faults.
In `workday-recovery`, three requests didn't get through in 200 s, and three more alarms were for reads of the snapshot that one of them would have made.
Linux shares processors out by session. Each peer had its own, and the clients of all ten clusters had one, with 73 runnable threads, so a command with a timeout of 2 s took 50. Each command now has its own session.
That is the likely cause, but `workday-recovery` was not repeated.

Three clusters then ran with seed 1, at 0bf6a4f5, also before a rebase:

| What ran | Peers | Calls | Faults | Violations |
|---|---|---|---|---|
| `workday`, `workday-churn` | 7 | 825 | 79 | 0 |
| `spells` | 5 | 168 | 6 | 0 |
| `texts`, `tiny`, `failures`, `resume`, `damage` | 5 | 85 | 80 | 1, from the first rule for totals |

## Every part, on a quiet machine

At 18cea482, with seed 1 on 32 cores, `all` ran to its end: 4,495 calls, 266 faults and no violation. That includes `workday-recovery`, which had timed out under load, and the new rule for totals.
The changed rules were read by a model that had not written them.

Seeds 1 to 10,000 pass at 351aa0e5, in 288 s on 32 cores. At the commit before it [one had failed](bugs/empty_ranges_excuse_straggler.md).
