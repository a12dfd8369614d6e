# A stolen desktop

**The problem.** A seat's log has every file's key. In a trial of twelve minutes with floors going off and on, 18 of 19 desktops had been members, and no command could say which.
So after any theft, an insurer had to report that everything was exposed.

## Who has held the log

| Option | Verdict |
|---|---|
| Note the members when a membership is committed | Raft sends a member the log from the moment that it is proposed. If the leader falls then, the PC has the keys and no committed entry says so |
| Have each PC report what it holds | The PC in question is gone |
| Log each invitation | It adds no wait, but names PCs that never answered |
| **Log each acceptance, and propose the member once that is committed** | Chosen. It costs one commit, and only the first time that a PC stands by |

Only the last was built. It can name a PC that accepted and was then not needed, which errs on the safe side.
With the wait for the commit taken out, `SeatHistoryTest` finds a log on an unrecorded PC in three seeds of five.
A founder is never invited, so each leader also logs the members that it finds.
An upgrade or a recovery leaves a gap, so the record has the date from which it is complete, and the answer gives that in place of an all-clear.

## Sealing it

| Question | Choice |
|---|---|
| Wrap only the files' keys, or seal every record? | Every record. Names, tasks' logs and the issuer's key are secret too, and `core` need know nothing of it |
| One key in the policy, or a command on each PC? | A command, since the policy is on every disk and must not run programs |
| Random nonces under the site's key? | No. Seventeen members that share a key and log 100 entries a second would pass AES-GCM's 2^32 in a month. Each record has a derived key, for about 35 bytes more |
| What does a wrong key do? | The peer doesn't start. Taken for damage, one mistake on the key server would make every seat give up its log |
| Serve data without the key? | Not built. The peer would hold a log that it can neither read nor vouch for |

The log is not the only place: a large snapshot's parts are spooled to nameless files, whose blocks outlive them. They are sealed too.
A keeper's copy was sealed already, for the authority.

The cost was timed on `SeatFiles` alone, three times in turn, with only the quick compiler, at a load of 65 on 32 cores:

| | In the clear | Sealed |
|---|---|---|
| Saving a snapshot of 100 MiB, ms | 283, 100, 109 | 622, 194, 212 |
| Loading it, ms | 423, 201, 180 | 711, 532, 484 |
| Syncing an entry of 300 bytes, ms | 0.84, 0.98, 0.49 | 0.99, 0.88, 0.97 |

A job runs under the peer's account, and so can run the key command. If confined it can't read the log, but its author could keep the key for a later theft.
Only files have stood in for a TPM or a key server. Changing the files' keys, or the issuer's, is not built.

## A restart is not a start

The manual first said to print both keys "for one start". But a desktop whose owner is at it runs only its caretaker, so restarting the service seals nothing anew.
Followed to the letter, that left such a PC's log under a key that had been thrown away. The manual now says to keep both keys until the PC has been seen.
