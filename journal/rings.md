# Telling that a recovery has all of a put

At first a [tag](tags.md) described its folder as it was when the tag was sealed: an unaltered output's tags had its size, and all other files were judged one by one.
Five bugs came from that, since a folder changes, and the tags on PCs that are off don't.

**The rule now: a tag states what can't change, or what stays true however old it is.**

| Fact | Why its age doesn't matter |
|---|---|
| The commit that made the file, and that commit's era | They never change |
| The next file of that commit, in the order of their objects, in a ring | A commit only loses files, so links of any mix of ages pass through all that are left |
| The folders above it, each with an id and an owner | The id survives moves, so the newest tag that names a folder moves all its files |

A commit whose ring closes comes back in one step. The whole files of any other wait, and `--incomplete` or `--discard-unnamed` puts them below `/recovered-incomplete`.

## Options

| Option | Verdict |
|---|---|
| Each tag has its folder's size or count | No. Each put into a folder would rewrite all its tags, and tags of two ages disagree |
| One tag has the commit's count | No. A purged file on a PC that was off can stand in for a missing one |
| A ring in the order of paths | No. After a move, old and new links can close a ring that skips a file |
| Name whole files at once, and move them when the rest come | No. Their tags are then sealed again, which loses the evidence of what is missing |
| One record for a commit of any size | No. A million files would stop every seat. Pieces gather in a folder that is named for the next object, which is all that a second run needs |

## What it costs

- Files that wait have no name, so nothing repairs them until they come back.
- One lost file holds back the rest of its put, and whatever else is in the same folders, until the administrator adds `--incomplete`.
- Each file and folder has one more number: 8 bytes on a seat, and about 4 in a snapshot.

## What it can't do

- A put of which no tag is found leaves no trace, so a folder that many puts filled may lack some.
- If the only link at hand leads to a file that was purged, the commit passes for incomplete.
- The stale tag of a purged put, on a PC that was off, can hold back the folder that it was in.
- If the catalogue is lost again while a commit's tags are being sealed anew, [its files come back as incomplete](bugs/second_loss_shows_half_a_folder.md).
