# Loading with sync

## The problem

A put is all or nothing, and goes through one PC. Loading 60 TB so takes 6 to 12 days, and one new file made `--resume` send everything again. A pipe from S3 that died stored a short file and exited 0.
The nightly recipe made up for this with stamps in shell, which had [bug](bugs/nightly_misses_relinked_day.md) after [bug](bugs/nightly_skips_day_missing_from_store.md).

## What appears in one step

"Commit as you go" and "never half a day" pull apart. These were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Stage everything, and publish at the end | Nothing can be used for days, and parts must learn that the others have ended. Kept as `--together all` |
| Mark the folder, and have jobs wait or be refused | Right for any layout, but one killed sync blocks every analyst |
| Each folder that holds files | Splits `DAY/motor` from `DAY/home` |
| Each folder at the top | Splits `motor/DAY.csv` from `home/DAY.csv`, and makes one step of a year in `2026/05/01` |
| **The first date in the stored path, or else the folder at the top** | It is a guess about names, so the manual spells the rule out. It left an undated day unprotected, so [all undated files are now one step](bugs/sync_stores_half_written_text.md) |

A bad file holds its day back, but not an undated folder: half a day is a wrong answer, while a year that waits for one unreadable file is only a delay.
Small steps share a commit, from 64 MB up to 4 GB. The last ten days each have their own, because an incremental job tells recent data by its commit.
On nine files of three days, a new day, a renamed and corrected file and a `touch` left 696 of 957 MB reused, which was all that could be, and the digest was a full run's.

## One more kind of put

A commit is a put that merges: it names only its own files, and may remove others. So leases, tags, limits on memory and failover needed nothing new.
It lists the unchanged files of its days too, and is refused if one has gone. Otherwise an `rm` between the listing and the commit would leave a part of a day.

Chunks are known by their file's position, which a new file shifts. Each now carries a hash of its file's name and version, and a resumed sync gives those files their old positions. A position may be left out at the commit, which also drops a bad file without sending the rest again.
After `kill -9`, the next run used the 154 MB that had arrived.

## Knowing what has arrived

The catalogue keeps eight bytes for each file: a hash of its size, times and inode. A file of stamps on the PC was rejected, since it goes stale when the store changes and is of no use to a second PC.
A stamp that differs leads to a comparison of bytes, not to a new copy: after `chmod -R`, or a first load by `put`, new copies would fill the trash and void the kept state. Stamps are in no tag, so changing one seals nothing again.

## Parts

PCs list the source at different times, so dealing by size could leave a day to nobody. A part goes by the step's name alone: its hash, plus its last digit, which deals a run of days in turn.
For 1,200 days and 2, 3, 4, 8 or 16 parts, the fullest part is within 1.25 of the mean. [Timings](loading-speed.md) are less good.

## Files that are still being written

| Check | |
|---|---|
| Times and a second reading, as in a put | Kept |
| No commit until two seconds after the listing, and then all times again | Built. It overlaps the sending. A file's age was rejected, since a file server's clock may differ |
| Listing again before a recent day's commit | Built. An export finishes its files one by one |
| Open descriptors in `/proc` | Built, for a writer that pauses. A read lease would be exact, but network file systems may refuse it for other reasons |
| The end of a compressed or Parquet file | Only when its judge has found a problem, so sound files cost nothing |

## S3

`HttpURLConnection` and the gateway's signing were enough, and so no chain of credential providers can ask a metadata address. The newer `HttpClient` has no time-out for a body that stalls.
Every request names the listed tag, so a download that broke goes on from where it was, and no object is fetched twice.

## What the recipe still does

The script keeps one list of stored names, since only the PC can know that a day which it has cleared should still be in the store.
The old one let files leave the newest day unasked. `--whole-days` asks for any day, which costs a `deskfarm rm` when an export renames a file.

## Timings

`bench/loading`, once, on two cores of a busy server with three local peers:

| Seconds | First | Nothing new | `--verify` |
|---|---|---|---|
| 10,000 small files | 10.3 | 1.7 | 4.5 |
| 2 GB in 23 files | 14.6 | 1.1 | 13.4 |

Four such loaders were [1.9 times as fast](loading-speed.md) as one, on 5 GB.
