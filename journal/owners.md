# Giving a PC back

## The problem

An owner who sits down to a slow PC gets the program removed from the whole office. The aim: within 2 s
of their return, the tasks are gone and their memory is free.

## Where the policy lives

| Option | For | Against |
|---|---|---|
| A thread in the peer, which closes and reopens it | One JVM | The heap, Netty's buffers and a seat's catalogue go back only when the collector and the allocator see fit. Every thread of the peer would need a clean stop, and the peer is built to be killed instead. |
| Freezing the tasks, as HTCondor's desktop policy does | Keeps their progress | Frees no memory. A task takes seconds, and a backup would have finished it anyway. |
| **A caretaker, with the peer as its child** | The end of a process frees everything. Leaving and returning are the paths that every fault test already runs. | A second JVM, and a cold peer at each return |

Only the last was built, so the other two have no figures. The caretaker cost 47 MB of its own, and is now
[smaller](crowds.md#the-idle-peer).

The child runs until its standard input closes. On Windows, Java can only kill a process outright,
which would skip the notice; and a closed pipe also ends the peer if the caretaker is killed.

"Serve while busy" is the same child with no slots, under `nice`. So the protocol and the scheduler
needed no change. The price is a restart at each change of duty, which the cluster sees as a short
absence. Such a PC may still hold a seat: if busy PCs couldn't, a working day would have no leader, and
serving would be pointless.

## The two seconds

A look every 0.4 s, and 1 s for a command that hangs, leave 0.6 s. Handing over a seat may take a
second, so the peer now kills its workers as it gives notice, and no longer as it exits. The caretaker
doesn't kill them itself: a peer takes a shared worker's death for an accident, and starts new ones.

At first the peer then had a fixed 1.2 s to go. `OwnerIT` failed once with 2.06 s, at a load average of over 100: a pause, a look,
that wait and the kill had left no room for a slow machine, and a command that hung could have made it 2.6 s. The wait is now what is left of
1.3 s since the last look that found the owner away. A slow look costs the notice, which the cluster can do without.

Eight returns during the risk job on 3 GB, with 16 peers on a 32-core server whose load average was
over 100. The time runs from deleting the file that `owner_command` tests.

| | Seconds |
|---|---|
| Worker gone, in the four runs in which the peer had one | 0.35, 0.45, 0.56, 0.59 |
| Peer gone too, with 180 to 442 MB resident between them | 0.51, 0.56, 0.66, 0.68, 0.77, 0.82, 1.00, 1.04 |
| From the owner leaving to the peer being present | 2.4 to 6.2 |

The trial was meant to catch a task in every run. In four, the peer had only just returned and had not
started a worker yet. All eight jobs committed.

## Telling that the owner is away

HTCondor and BOINC need a helper in each Windows session to see the keyboard, and BOINC has long had
trouble with Wayland. We ask only what a service can learn from outside the session: logind's idle hint,
and whether Windows sessions are locked. That gives up the hours of an unlocked, idle Windows PC, and
errs only towards the owner. Neither has been tried on a real desktop.

## In detail

### When the owner returns

When the owner returns, the peer gives notice, kills its tasks, hands over any seat and exits. It is
killed if it is still there 1.3 s after the owner was last seen away. Its tasks run again elsewhere,
and don't count as failures. Only a small caretaker process stays, which
starts the peer again when the PC is free. If the peer stops by itself, `peer run` exits 1, for the
service manager to restart it, or 4 if it has been revoked.

## Finer rules and figures

[The manual](../docs/owners.md) has the common case. Figures that name no release may be from one before 0.4.0.

`deskfarm peer run` lends a PC only while its owner is logged off or idle and it is on mains power.
Whatever can't be told counts as busy, and the log says why.

| The PC is | By default | With `serve_while_busy = true` |
|---|---|---|
| Free, for `owner_idle_seconds` without a break | The peer works | The same |
| In use, or unknown | There is no peer | The peer has no slots, and runs at `nice` 10 |
| On battery | There is no peer | The same |

When the owner returns, the peer kills its tasks, hands over any seat and exits, [within 2 s](#measured). Its tasks run again elsewhere.
Only a small caretaker process stays, which starts the peer again when the PC is free.

A busy PC that serves data also takes new copies, and may hold a seat. That keeps files readable
through the working day. An office whose PCs all vanish has no leader until enough seats are back.

### Settings

Each is an optional line in the peer's `peer.properties`, read when `peer run` starts. [The policy](../docs/policy.md) sets most for all PCs.

| Key | Default | Meaning |
|---|---|---|
| `owner` | `desktop` | `none` is for a server, which always works |
| `owner_idle_seconds` | 60 | Counted from when the system, or the command, first says that the PC is free |
| `owner_command` | none | Asked instead of the system whether the owner is away. Power is still checked. |
| `serve_while_busy` | `false` | See above |
| `memory_allowance_bytes` | Half the PC's memory | See below |

### How it tells

| | The owner is away if | It is on mains if |
|---|---|---|
| Linux | logind's `IdleHint` for the whole PC is `yes`: there is no session, or all are idle. Or the only busy one is a login screen | `/sys/class/power_supply` has no battery of the PC's own, or a supply that is online |
| Windows | Every session is logged off, disconnected or locked | `GetSystemPowerStatus` says so |

On Linux the desktop sets the hint, usually when the screen blanks, and a terminal session is judged
by its last use. A desktop that never sets it lends its PC only when logged off. A Windows service
can't see the keyboard, so have idle PCs lock themselves.

**The Windows side has been [run only under Wine](../docs/windows.md#what-has-been-run).** The Linux
side asks through `libsystemd.so.0`. It has been run against a stand-in for logind on a real D-Bus, and against made-up
power supplies, but not with logind itself, a graphical desktop or a real battery. Other systems need
`owner_command`, which must then check the power too.

#### A site's own command

    owner_command = /usr/local/bin/desk-is-free --after 18:00

Exit status 0 means that the owner is away, and 1 that the PC is in use. Any other status, or no answer
in 1 s, is unknown. The line is split into words, with quotes to keep one together, and is never given
to a shell. Double each backslash, as everywhere in the file. It runs under the peer's account, every 0.4 to 2 s,
which [costs more](earlier-results.md#an-idle-peer) than asking the system does.

### Sleep

A lent PC is kept awake while it takes part in a job, holds a seat or serves stored data, and for five minutes more.
Otherwise it follows its power plan, so start the night's job before the plan's time-out, or [have PCs woken](../docs/policy.md#waking-pcs).
On Linux this takes the package's polkit rule, which has not been run against polkit. The log says if the system refuses.

### Allowances

| | Setting | How it is kept |
|---|---|---|
| Disk | `disk_allowance_bytes`, `disk_reserve_bytes` | The peer refuses objects beyond the allowance, or that would eat into the owner's reserve. Running tasks' scratch files come on top. So do the pieces gathered for reduces, which Linux keeps in `/dev/shm`: up to half of this or a quarter of the PC's memory, and only while another quarter is available. The rest go to the disk. |
| Cores | `slots` | At most so many tasks compute at once, at `nice` 10 (19 on Linux). A task that starts threads of its own can use more cores. |
| Memory | `memory_allowance_bytes` | Tasks wait until their `--memory` caps add up to no more than this; a Streaming task counts twice. One that can never fit is left to other PCs; its job waits if those are away, and fails if there are none. The peer itself, each worker's JVM and [idle workers](../docs/workers.md) come on top. |

### Measured

In 46 returns to six loaded peers on one server, with an `owner_command`, the peer and its tasks were gone within 1.47 s, or 1.69 s if it was frozen or the command hung
([the runs](outside-audit.md)). The system's own delay in noticing the owner comes on top.
