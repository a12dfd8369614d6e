# Outputs of a million files

## The problem

A job was weighed at its admission, for one file a part. Kept files and partitions come later, and only the tasks know how many. They weighed a few bytes each, and [400,000 exhausted a small heap](bugs/kept_files_kill_each_leader.md).
Their names were built and checked twice in one turn of the leader, and again in one turn of every seat. [With 999,000 long ones](bugs/many_kept_files_depose_every_leader.md) that took 20 s, and no leader lasted.

## What was built

- **A winner weighs the files that it names.** The review that already failed a job whose reports outgrow the seats does the rest.
- **The output is built in steps.** Once every task has won, the leader logs an empty `draft` record for each 5,000 files, and every seat checks those names and adds them to a tree of its own. The commit gives that tree its owner and its name, as for a large put.
- **That tree is in no snapshot.** It follows from the winners, and is dropped if they change. A seat that has started meanwhile does what is left at the commit, and publishes the same.

Parts, kept files and partitions all take this way, so a million maps with no reducers do too. A statement's parts don't, since they go into a table's folder.

## Options

| Option | Verdict |
|---|---|
| Fail a job at as many files as one turn can bear | A lower limit |
| Only make the turn cheaper | It would still grow with the names' lengths, on the slowest PC that has a seat |
| Build each task's folder as it wins | Works for kept files, but a partition's file is numbered among all tasks' files, and its folder is shared |
| Log the names in parts, as a put does | They are in the log already, with their winners |
| Count a name once more, and not three times, since a snapshot has it in the winner or in the tree | Built, and taken out. 999,000 names of 200 characters then weigh 1.5 GB and not 1.9, and so are allowed in a heap of 2 GB. On an overloaded machine no command waited over 2 s, but the leader changed once, and the job had not committed after 92 s. The cause was not traced |

## What is left in one turn

The commit still visits each file a few times, to date it, charge it and hold its objects. In `LargeOutputTest` that allocates under a quarter of what building the tree does. On real processes, on a machine with twice the work that it had cores for, 999,000 files with names of 23 characters committed under one leader, 65 s after the last maps, and the slowest command took 9 s. An output is limited to a million such files, as a put is.
