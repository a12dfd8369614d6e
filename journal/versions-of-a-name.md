# Versions of a name

## The problem

The gateway told one folder from its successor by date, and gave readers the date of a file's put. But the catalogue's time stands still
after a clock steps back, the files of one put share a date, and `mv` and `trash restore` bring old dates to new names.

## What we did

From feature level 2, each put, job's commit, move or restore marks the node that it names, and any parents that it makes, with a `Naming`.

| Field | Use |
|---|---|
| A count of namings | With the date, it tells a folder from any other that had its path. It also says which naming on a file's path came last. |
| The date | That of the last naming on a file's path is its `Last-Modified`. |
| The latest date that had been given when a name was last taken away | A reader's copy that is no later could be of a predecessor, so it gets no 304. |

What is inside a put's folder carries no mark, so a put of a million files costs one. Files need none to be told apart: their first object does that.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| A random tag in each record | It has no order, so it can't say which naming came last. It also changes the log's records. |
| Dates that always rise | One wrong clock would put them ahead for good. |
| A count alone | It repeats after a backup is restored. |
| 304 only for an equal date | Two versions of one second still pass for one, and a reader that sends the present time gets no 304. |
| **A count and two dates** | To repeat a mark, a restored catalogue would have to give the same count in the same millisecond. |

## Limits

- Until a cluster is at level 2, folders are told apart by date as before.
- A client that compares only sizes and the listing's dates can't see a swap within one second. Entity tags can, and so can rclone, by `x-amz-meta-mtime`.
- `rm` of a pattern still logs its matches' dates. It is decided at its own place in the log, so nothing can come between.
