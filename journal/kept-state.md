# Keeping the sorted runs, and mapping only new files

## Problem

A night adds 1/1,200 of the history, and the job maps and shuffles all of it again. Reducing only the touched keys gains little, since the few
that are touched are the large ones. So the reduce's input is kept, and everything is reduced.

## Decisions

The options that lost were judged on paper, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The ledger | Kept maps are winners, and the base is one winner without runs. A reduce's sums have the base's taken off before they are compared | A second ledger would need its own tiling, ousting and reruns. This one left `Winners` unchanged |
| The state's form | One file whose chunks are its runs | A folder can be half removed or put into |
| Where to fold | A step of the reduce attempt, which the worker sees as a task of its own | In the reduce's own instance, the combiner could read a valuation date from a static field |
| Writing the base | Through the map's writer, which is told that the records are [in order already](who-sorts.md) | Writing pieces directly needs their counts beforehand |
| The risk job's combiner | Its three extra values exist only in records that are kept | Ordinary fields would widen every record of the full run, whose maps fold almost nothing |
| The key | The state has its own | The job's key goes to whoever reads the output |
| A kept run's digest | Derived afresh from its object's id | The old one goes by split numbers, which a new map with the same records may now have |
| A check that fails | Counts once two PCs agree | One PC's word was tried first: a PC that crashed every task then forced full runs, in 3 of 60 seeds |

On 514 MB of claims the folded base was 17 MB.

## What the seeds found

Seed 3,000,029 failed a sound job at the commit's audit. A peer remembers the boundaries of a job's last map, so that they are sent once. A task
that checks a kept split has none, and replaced them. The next map then put records in the wrong ranges. The count of records caught it, and nothing wrong was committed.

Bugs were planted one at a time, under seeds 3,000,000 to 3,000,059.

| Bug | Caught as |
|---|---|
| The base outlives a file that it holds | An error while a record was applied |
| The base outlives the quarantine of a PC that made it | A quarantined PC's run is kept |
| The base counts a split's records for each band | The figures miscount |
| A base that is out of reach is awaited | The job never ends |

[28 more](simulator.md#51-planted-bugs) were planted later.

## What is left

[The next night's speed](next-night.md) has its own entry. A state has one key, so the runs that outlive a purge share it with those that went. A key for each map would have to reach every
gatherer through the feed, and was not built.

## In detail

### The ledger's checks

| Rule | Checked |
|---|---|
| A reduce read the band's runs and its range of the base: their digests, and at the commit their records' count and hashes | At each win, and at the commit |
| No map has splits of two cohorts | At each win |
| A new base was made of the old one and the maps of cohort 0, and the reduce read it and the other maps' runs | At each win, and at the commit |
| A kept split that is mapped again has the hash that it had | At each win. If not, all kept runs are put out |
| Some kept splits have been mapped again | The commit waits for that verdict, for a minute at most after the last reduce |
| A file that lost its path while the job ran leaves no run in the new state | At the commit |

### When runs are folded

The reduces merge older files' runs into the base, which has a run or a few for each key range. They go to the PCs that hold it.

| Job | When it merges | The base |
|---|---|---|
| Java, with a `Combiner` | In a full run; then when the older runs are of 16 puts, or of a sixteenth as much input as the base | Folded. The risk job's is about a third of its shuffle |
| Any other | When the older runs are of 16 puts | Every record. A script's combiner may change keys, so it runs only in maps |

A combiner that needs values of its own, such as a count, can declare them with `combinerField()`. They are zero in a record from a map. Such a
job's maps never fold, and without `--incremental` its records have no room for them, so the combiner costs nothing. The
[risk job](../examples/src/main/java/org/deskfarm/examples/RiskJob.java) does this, since a claim's rows seldom meet in one map.

### Recent puts

The **recent** puts are the last ten, as far as they come to a quarter of the input or 1 GB; and more of the last eight days', up to a sixteenth
of it. A put of over half the input is never recent. So put each day by itself, and correcting last week is cheap.

### The check of kept splits

The state has a hash of what each split emitted. Each run maps a few kept splits again: 32 MB or 0.5% of the input, at least 2 splits, and at most
16 or one for every four slots, up to 256. If one differs, the run becomes a full one. If that confirms the difference, or two floors' maps disagree, the job keeps no state.

## The rules in full

| Since the last run | What is mapped |
|---|---|
| Files were added | Those |
| A file of a recent put was replaced, moved, removed or left out | Its replacement, and any files of that put that shared a map with it |
| The same for an older file | All older files, if they have been merged into the [base](../docs/incremental.md#what-is-reused). Otherwise as above |
| The code, a shipped file, a parameter, a reading option, `--reducers`, the user or the release changed | All |
| A PC was put in [quarantine](../docs/bad-memory.md) | What it had mapped. All older files, if it had a hand in the base |
| Some kept runs can be neither read nor rebuilt | Their files. For the base the job first waits about as long as mapping would take, and two minutes at most |
| Each key range has come to over 2 GB of input, and a new job would have four times as many | All, with new ranges |
| The first run had `--maps`, and its size of split now gives over 1,000, and eight times as many as a new job would have | All, with larger splits |

| The kept input | What is mapped again |
|---|---|
| Up to 32 MB and 1,000 splits | All that can start within 30 s, and at least 16 splits |
| More | About 0.5% or 32 MB; of large splits at most 16, or 256 in a large office |

The commit waits for them, however slow they are. If none of the old input can be read, the job waits and names the files. If no PC can run the check, the job fails as for any task.

On Linux 6.2 and later, a script or Java code that can reach files also maps each of those splits **hermetically**: it can read only its own files and installed software.
From 6.7 on it can't make a TCP connection either, but to ports 11000 to 11999, which R's `parallel` uses. From 7.1 on it reaches no Unix socket but its own. It has four times as long as it took before, plus 30 s.
On x86-64, trying to read an outside file counts even if the map carries on without it. That takes a `kernel.yama.ptrace_scope` under 2, and leaves out
hidden files and folders, `/run`, `/var/lib`, `/var/cache` and `/var/db`.
A map that needs more is run in full every night, whether or not anything changed, and `full_run_reason` says what it was denied. Ship that with `--files`.

| Counts as installed software | |
|---|---|
| The system's folders | `/usr`, `/lib`, `/bin`, `/etc`, `/opt` and the like |
| The mapper's interpreter, and each folder on `PATH` | With the folder above it, if that has a `lib`, as a virtual environment does |
| Libraries | `PYTHONPATH`, `LD_LIBRARY_PATH`, R's `R_LIBS` variables, `~/.local/lib`, `~/.pyenv` and `~/R` |

**The check can miss an impure map** that reads the clock, keeps its table among the software or, before Linux 7.1, behind a Unix socket, opens it only for rare records, carries on without its server or a file in those places, or runs on Windows.
If what changed touches one day's records in 1,200, then 16 splits find it one night in 75, and the other nights commit lines that a full run would not give. Run with `--full` after such a change.
