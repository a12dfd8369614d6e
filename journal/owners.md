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
