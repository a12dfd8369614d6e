# The rules of a recovery

[The procedure](../docs/recovery.md) has the common case. These are all the rules, with their reasons.

If a majority of the seats is destroyed, start every peer that you can. Then, with an administrator's profile:

    deskfarm admin recover --dry-run     say what would be recovered
    deskfarm admin recover

It needs the cluster's `authority.pem`, beside the profile or at `--authority FILE`, to open a keeper's copy, in a dry run too. It stops the running peers from voting, and starts a new epoch from the catalogue that has all their changes.
It waits for answers while they are still coming in, for up to a minute. It prints that catalogue's date, and who did not answer or could not read their disk. Run `deskfarm fsck` afterwards, and submit again any job that was running.

It refuses while any desktop that answers follows a working leader. If the histories differ, it lists them, and needs `--from PEER`.
So it does if the newest copies don't open and the next lacks some of their changes. Of two recoveries at once, one gives way.
The desktop that begins the epoch must run the command's own release.

If a seat is stopped twice in a row while it replays one entry of its log, its next start waits 15 s before it votes. Each further stop there doubles that, up to 8 minutes, and a restart ends the wait.
If the entry itself stops every seat, run `admin recover` while they wait. It names the entry, and `--before ENTRY` leaves out it and all that follows.
If that undoes an acknowledged change, it needs `--from PEER` too. An entry that is already in a snapshot can't be left out.

**If the seats are only switched off, switch them on instead.** An old seat that learns of the new epoch gives up any newer changes.

Until a second PC has joined the new epoch, or a client has changed something, it gives way to old seats that are working.
If its one PC restarts or sleeps in that time, it waits for any command from the profile that ran the recovery. If the recovery never said "Recovered", run it again.

A log or copy that is superseded stays in the peer's `seat` folder, as `log.set-aside-N` or `catalogue-copy.set-aside-N`. Delete those once nothing is missing: a log holds the files' keys.
To go back to one, stop every peer, give it its old name, start that peer alone (for a laptop, also a desktop), and run `admin recover --from PEER:log` or `--from PEER:copy`. That undoes all changes since.

If no desktop is left, make one, start it, and name it. `--peer` also serves when the profile remembers no running peer.

    deskfarm cluster add-desktop ADMIN-DIR --floor F --switch S --disk SIZE
    deskfarm admin recover --peer HOST

## Files that the catalogue lost

Beside each chunk, its holders keep a sealed [tag](../docs/formats/objects.md#tags) that says what file it belongs to. So a file outlives every seat and keeper, while each of its chunks has a holder.
After a recovery, `admin recover` reads the tags of objects that have no name, and brings their files back:

| What | Where it comes back |
|---|---|
| All that is left of one put or one job's output | `/recovered`, followed by its last known path. Folders keep their owners |
| What was in the trash | `/recovered-trash`, likewise |
| A second file or folder with the same path | `/recovered-2`, and so on, the latest first |
| With `--incomplete`, the whole files of a put or an output that lacks some | `/recovered-incomplete` or `/recovered-incomplete-trash`, with no `_SUCCESS` |

A put or an output that was about to commit may come back too, though only whole. The command names it, and it goes behind any other of its path that is found with it.

They don't take their old names, because a holder that was off may have missed a move, a replacement or a removal. Check them, then use `deskfarm mv`.

A put or an output that lacks a chunk or a file is named and left out, and so is whatever else its folders hold. Run the command again when more PCs are on: while the coordinator works, that is all that it does.
Add `--incomplete` once no more will return. Nothing shows that a put is missing if no tag of it is found, so a folder that many puts filled may lack whole puts.

A large put gathers in `/recovering-ID`, and then appears in one step. If the command is cut short, leave that folder alone and run it again.
A path of more than 62 names or 4,041 bytes counts as missing. With `--incomplete` that file comes back under a number.
Empty files come back too. Empty folders, kept state and job code don't come back.

If no catalogue is left, the command begins with an empty one. While any known PC is off it needs `--from-tags` for that, since the PC may have the catalogue.
Set the policy again afterwards. A PC that knew of its quarantine is put back in it. People and PCs [keep their access, but can't renew it](../docs/security.md#what-is-not-protected) until they are added again.

`fsck` counts the objects that still have no name. Once nothing is missing, `admin recover --discard-unnamed` brings back every file that is whole, and deletes the rest for good, on absent PCs too.
It refuses while a PC can't read its tags, while an object has only tags that a revoked PC sealed, and if a PC came or went as it searched.
Until it has been run, repair keeps three copies of each unnamed chunk with its tag, or two present ones while any PC is absent. It begins 30 s after the recovery, and leaves 15% of each disk free.
`peer drain` and `peer revoke` refuse any PC that is off meanwhile, or that has unnamed objects with too few other copies.

A file that was restored lately may be in the trash again. So what is in the trash at a recovery stays until three days after `--discard-unnamed`, unless it is emptied.

Tags follow moves and repair within seconds, or some minutes at 60 TB. Files from before release 0.3.0 get theirs in the background.
