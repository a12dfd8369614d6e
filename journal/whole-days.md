# A day is one export

## The problem

Only the client knew what a day is, and it took whatever it couldn't see for absent. Testers made `sync` store half days in six ways, and made two syncs mix two exports of one day.

## The rule

A day commits only if all of its source was seen, was the same in a second listing, and has just the stored files that the sync began with.

- **Seen.** A folder that can't be listed, holds `_temporary`, or looks unmounted under `--delete` holds back its own day. With no date in its path it holds back all, in every part. Hidden folders and links to what is listed anyway hold back none.
- **Settled.** The source is listed again before every commit that has a day.
- **As listed.** The commit has a digest for each of its days, and the seats work it out again by the same rule, `Days`.

| Weighed on paper | Why not |
|---|---|
| One version of the whole folder | The PCs of `--part` would refuse each other's commits |
| Name each stored file of the day, as 0.4.0 did for unchanged ones | It can't show a file that has come since |
| A lock on the folder | A sleeping PC would hold it |
| Hold back only the days that the store has below an unreadable folder | The new day is the one that isn't there yet |

`WholeDaysIT.eachDayIsOneEditionHoweverSyncsAndExportsInterleave` has two sources rewrite 14 days while syncs that have already listed them wait, and then commit in a seeded order.

## The cost

It has not been timed. A first load lists its source once for each commit, of up to 4 GB or 5,000 files.
Each commit has the seats look at every name of the folder, except within other days' folders: a flat folder of a million dated files is the worst case.
Of two syncs of one day at once, the later exits 1, even if both have the same export.
