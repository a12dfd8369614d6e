# Licences and kept files

**Problem.** Actuarial grids mostly run vendors' programs, which write files and need a licence each. A task's output was only its lines, and nothing capped a job's tasks.

## `--at-once`

Counting the leader's attempts is not enough, since a task runs for longer than the leader knows of it.

| A task may still be running | What holds its licence |
|---|---|
| It lost to a backup, or was pre-empted | Three seconds: the peer allows it two to stop |
| Its PC is cut off, and not dead. The leader can't tell which | The peer stops it after 20 s with no leader, and the leader waits 30 |
| An earlier leader started it | A new leader counts every licence as taken, until a peer brings its attempt or 30 s have passed |
| It is leased, and the peer begins it unasked | Such a job has no leases |

Logging each grant would spare a new leader its wait when the job had fewer tasks than licences. It costs a sync before every task, and more state, and was not built.
So an election costs such a job up to 30 s of some licences, and an outage of over 20 s costs it its running tasks. A PC that sleeps can't stop anything, and runs its task for a moment when it wakes.

Reduces that wait for a lost map could hold every licence, and so keep that map from running. While a map waits, no reduce starts, and one that is fetching makes way.

`LicencesTest` counts what the modelled PCs are computing after every event.

## `--keep-files`

| Option | Verdict |
|---|---|
| The task puts its files itself | Losers' files would appear, and before the commit. Not built |
| They travel as records through the shuffle | Binary files of any size would be sorted and copied twice. Not built |
| **They are more objects of the attempt's output** | Chosen. The winner's record names them, so they get its three copies, its rerun if they are lost, and its commit |

A map before reduces now has objects that outlast the job, so the commit waits for those too. If only such a map's run is lost by then, it runs again needlessly.
Each mapper's process has its own folder, so a task with kept files maps one split. A pure map may run once for each floor, and is refused.

The names are the word of the job's code. The worker refuses links and odd names with a message, and the leader checks them again before it publishes.

**What went wrong.** `cat` of the output printed the kept files among the lines. Jobs and queries already left out names that begin with `_`.
